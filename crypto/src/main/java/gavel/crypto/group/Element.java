package gavel.crypto.group;

import gavel.wire.Fixed;
import gavel.wire.MalformedException;
import java.util.HexFormat;

/**
 * 32 bytes that claim to encode a ristretto255 element, as four little-endian words. Any bytes are allowed here:
 * {@link Group#decode} judges them. Each element has one valid encoding, so valid ones compare with equals.
 */
public record Element(long w0, long w1, long w2, long w3) implements Fixed {
    public static final int SIZE = 32;
    public static final Element IDENTITY = new Element(0, 0, 0, 0);
    public static final Element GENERATOR = fromHex("e2f2ae0a6abc4e71a884a961c500515f58e30b6aa582dd8db6a65945e08d2d76");

    public static Element fromBytes(byte[] bytes) {
        if (bytes.length != SIZE) {
            throw new MalformedException("a group element is 32 bytes, not " + bytes.length);
        }
        return read(bytes, 0);
    }

    public static Element fromHex(String hex) {
        return fromBytes(HexFormat.of().parseHex(hex));
    }

    public static Element read(byte[] from, int offset) {
        return new Element(
                LittleEndian.get(from, offset),
                LittleEndian.get(from, offset + 8),
                LittleEndian.get(from, offset + 16),
                LittleEndian.get(from, offset + 24));
    }

    public void write(byte[] to, int offset) {
        LittleEndian.put(to, offset, w0);
        LittleEndian.put(to, offset + 8, w1);
        LittleEndian.put(to, offset + 16, w2);
        LittleEndian.put(to, offset + 24, w3);
    }

    @Override
    public byte[] bytes() {
        byte[] bytes = new byte[SIZE];
        write(bytes, 0);
        return bytes;
    }

    @Override
    public String toString() {
        return HexFormat.of().formatHex(bytes());
    }
}
