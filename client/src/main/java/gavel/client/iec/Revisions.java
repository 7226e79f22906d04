package gavel.client.iec;

import gavel.protocol.Listing;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.Presence;
import gavel.wire.Digest;
import gavel.wire.Domain;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** The revisions that a machine has been given of one document. Each is the name of an empty file, and none is ever forgotten. */
record Revisions(Path folder) {
    /** Stands for the bids of a revision of which none were sent. */
    static final String NO_BIDS = "none";

    static final int MOST = 999;

    private static final Domain DOCUMENT = new Domain("bid-document");
    private static final Pattern NAME =
            Pattern.compile("(\\d{1,3})_(\\w{64})_(\\d{1,12})_(\\d{1,12})_([a-z0-9]+)_([a-z0-9]+).*");

    /**
     * @param auction the hash of its name, which a postponement keeps
     * @param bids the hash of those that may have been sent
     * @param listing the hash of the one that they were sent to
     */
    record Given(int revision, String auction, Interval period, String bids, String listing) {
        /** One of which nothing was sent. */
        Given(int revision, String auction, Interval period) {
            this(revision, auction, period, NO_BIDS, NO_BIDS);
        }

        /** Some back offices give every document one name, and some exchanges every day's auction. */
        boolean isFor(String otherAuction, Interval deliveries) {
            return auction.equals(otherAuction) && period.overlaps(deliveries);
        }

        Given unsent() {
            return new Given(revision, auction, period);
        }

        String fileName() {
            return revision + "_" + auction + "_" + period.start().getEpochSecond() + "_"
                    + period.end().getEpochSecond() + "_" + bids + "_" + listing;
        }
    }

    /** The names of the files, in no order. */
    List<String> files() {
        if (!Presence.exists(folder)) {
            return List.of();
        }
        try (Stream<Path> files = Files.list(folder)) {
            return files.map(file -> String.valueOf(file.getFileName())).toList();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static Stream<Given> in(Stream<String> files) {
        return files.map(NAME::matcher)
                .filter(Matcher::matches)
                .map(name -> new Given(
                        Integer.parseInt(name.group(1)),
                        name.group(2),
                        new Interval(time(name.group(3)), time(name.group(4))),
                        name.group(5),
                        name.group(6)));
    }

    void add(String fileName) {
        DurableFiles.writeSecret(folder.resolve(fileName), new byte[0]);
    }

    static String hash(String... lines) {
        MessageDigest hash = DOCUMENT.start();
        Stream.of(lines).forEachOrdered(line -> hash.update((line + "\n").getBytes(StandardCharsets.UTF_8)));
        return Digest.read(hash.digest(), 0).toString();
    }

    /** Short enough for a file's name, beside the others. */
    static String hash(Listing listing) {
        return DOCUMENT.hash(listing).toString().substring(0, 32);
    }

    private static Instant time(String seconds) {
        return Instant.ofEpochSecond(Long.parseLong(seconds));
    }
}
