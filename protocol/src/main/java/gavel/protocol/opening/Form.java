package gavel.protocol.opening;

/** Which secret a share is made with. The order is part of the encoding. */
public enum Form {
    /** (x_j + z_j)u. A quorum's combine into W, which opens nothing until the blinds are open. */
    BLINDED,
    /** x_j u. A quorum's combine into K. None is made before the blinds are open. */
    PLAIN
}
