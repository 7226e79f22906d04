package gavel.protocol.ledger;

import gavel.crypto.sign.SigningKey;
import gavel.protocol.Cluster;
import gavel.wire.Added;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.ByteArrayOutputStream;
import java.util.List;

/** Signs bytes that need not be any order's content, as the holder of a key can. */
public final class RawOrders {
    private RawOrders() {}

    public static byte[] sign(Cluster cluster, SigningKey key, long issuedNs, byte[] content) {
        Digest digest = Draft.digest(content);
        ByteArrayOutputStream order = new ByteArrayOutputStream();
        order.writeBytes(Wire.encode(issuedNs));
        order.write(Added.MARK);
        order.writeBytes(Wire.encode(new Order.Signers(digest, key.verifyingKey(), List.of())));
        order.writeBytes(content);
        order.writeBytes(
                key.sign(Draft.statement(cluster.id(), issuedNs, digest)).bytes());
        return order.toByteArray();
    }
}
