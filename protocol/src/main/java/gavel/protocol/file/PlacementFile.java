package gavel.protocol.file;

import gavel.protocol.Cluster;
import gavel.protocol.Placement;
import gavel.wire.Digest;
import java.nio.file.Path;

/** A placement that the exchange has drawn up, for the administrators to consent to. It is public. */
public record PlacementFile(Digest cluster, Placement placement) {
    public static final FileFormat<PlacementFile> FORMAT = new FileFormat<>("placement", 1, PlacementFile.class, false);

    /** Throws unless it is the present one, or can follow that. */
    public static Placement read(Path file, Cluster present) {
        PlacementFile read = FORMAT.read(file);
        if (!read.cluster.equals(present.id())) {
            throw new IllegalArgumentException(file + " is for cluster " + read.cluster + ", not " + present.id());
        }
        if (!read.placement.equals(present.placement())
                && !read.placement.follows(present.placement(), present.size())) {
            throw new IllegalArgumentException(
                    "%s does not follow placement %d, which the cluster has now; the exchange must draw it up again"
                            .formatted(file, present.placement().number()));
        }
        return read.placement;
    }
}
