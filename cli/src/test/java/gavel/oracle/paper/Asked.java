package gavel.oracle.paper;

import gavel.protocol.bid.Entries;
import gavel.wire.Digest;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/** A request as it reaches a validator. */
record Asked(int validator, List<String> path, Optional<String> pass, byte[] body) {
    Asked(int validator, String address, Optional<String> pass, byte[] body) {
        this(validator, List.of(address.split("\\?", 2)[0].split("/", -1)), pass, body);
    }

    /** The word that tells the routes apart, such as "entries". It is empty for a ping. */
    String route() {
        return switch (path.size()) {
            case 1 -> "";
            case 3 -> path.get(2);
            case 4 -> path.get(2).equals("log") ? path.get(3) : "one of " + path.get(2);
            default -> path.get(path.get(2).equals("log") ? 3 : 4);
        };
    }

    /** The auction or the account. */
    String subject() {
        return path.get(3);
    }

    Digest auction() {
        return Digest.fromHex(subject());
    }

    Entries entries() {
        return route().equals("entries") ? new Entries(body) : Entries.NONE;
    }

    List<Digest> slots() {
        return IntStream.range(0, body.length / Digest.SIZE)
                .mapToObj(i -> Digest.read(body, i * Digest.SIZE))
                .toList();
    }
}
