package gavel.crypto.tdh2;

import gavel.crypto.group.Element;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;

/** A sealed message. Its label is not in it: whoever checks it must know which label it ought to have. */
public record Ciphertext(Element u, Proof proof, byte[] body) {
    public Ciphertext {
        Tdh2.requireFits(body);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Ciphertext c && u.equals(c.u) && proof.equals(c.proof) && Arrays.equals(body, c.body);
    }

    @Override
    public int hashCode() {
        return Objects.hash(u, proof, Arrays.hashCode(body));
    }

    @Override
    public String toString() {
        return "Ciphertext[u=" + u + ", proof=" + proof + ", body="
                + HexFormat.of().formatHex(body) + "]";
    }
}
