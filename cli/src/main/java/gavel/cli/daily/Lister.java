package gavel.cli.daily;

import gavel.cli.CapacityFiles;
import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.Reader;
import gavel.client.exchange.Imports;
import gavel.protocol.Listing;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.Presence;
import gavel.protocol.file.SavedText;
import gavel.protocol.ledger.Stage;
import gavel.sheet.Sheet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Lists each day's capacity file. A name that the cluster has had is never listed again, so a cancellation stands. */
final class Lister {
    private static final List<String> KINDS = List.of(".xml", ".csv", ".xlsx");

    /** A CSV file that is still being copied would read as a shorter one. */
    private static final Duration AT_REST = Duration.ofSeconds(3);

    /** A refusal can put an order in the log, so the same files are not tried in every round. */
    private static final Duration AFTER_A_REFUSAL = Duration.ofMinutes(2);

    private record Refused(List<FileTime> modified, long retryAtNs) {}

    private record Compared(FileTime modified, AuctionInfo auction, boolean differs) {}

    private final Setup setup;
    private final Reader reader;
    private final CapacityFiles documents;
    private final Shelf shelf;
    private final Log log;
    private final Gauges gauges;
    private final Map<Path, Refused> refused = new HashMap<>();
    private final Map<Path, Compared> compared = new HashMap<>();

    Lister(Setup setup, Client client, Shelf shelf, Log log, Gauges gauges) {
        this.setup = setup;
        this.reader = client.reader();
        this.documents =
                new CapacityFiles(setup.keyboard().key(), client.cluster().id(), why -> log.trouble("revisions", why));
        this.shelf = shelf;
        this.log = log;
        this.gauges = gauges;
    }

    /** Unless {@code isCurrent}, the auctions are those last heard, and it only looks. */
    void round(Instant now, List<AuctionInfo> auctions, boolean isCurrent) {
        try {
            look(now, auctions, isCurrent);
            log.mended("inbox");
        } catch (UncheckedIOException e) {
            // An inbox that cannot be read must not stop the results.
            log.trouble("inbox", e);
            gauges.set(Gauges.Kind.DAYS_UNLISTED, 1);
        }
    }

    private void look(Instant now, List<AuctionInfo> auctions, boolean isCurrent) {
        int missing = 0;
        int unlisted = 0;
        int unheeded = 0;
        for (Timetable.Day day : setup.timetable().due(now)) {
            List<AuctionInfo> listings =
                    auctions.stream().filter(it -> it.name().equals(day.name())).toList();
            List<Path> files = KINDS.stream()
                    .map(kind -> setup.inbox().resolve(day.name() + kind))
                    .filter(Presence::exists)
                    .toList();
            if (!listings.isEmpty()) {
                boolean isOpen = listings.getLast().stage() == Stage.OPEN;
                unheeded += isOpen && files.stream().anyMatch(file -> isUnheeded(file, listings.getLast())) ? 1 : 0;
            } else if (!Presence.exists(setup.inbox().resolve(day.name() + ".skip")) && !shelf.isDone(day.name())) {
                missing += files.isEmpty() ? 1 : 0;
                unlisted += isCurrent && list(day, now, files) ? 0 : 1;
            }
        }
        gauges.set(Gauges.Kind.FILES_MISSING, missing);
        gauges.set(Gauges.Kind.DAYS_UNLISTED, unlisted);
        gauges.set(Gauges.Kind.FILES_UNHEEDED, unheeded);
    }

    private boolean list(Timetable.Day day, Instant now, List<Path> files) {
        Path stem = setup.inbox().resolve(day.name());
        try {
            if (setup.timetable().isTooLate(day, now)) {
                log.trouble(
                        day.name(),
                        "missed, since it is too late to list it. List it by hand, or create " + stem + ".skip");
            } else if (files.isEmpty()) {
                log.trouble(day.name(), "waiting for " + stem + ".xml, .csv or .xlsx");
            } else if (files.size() > 1) {
                log.trouble(day.name(), "not listed, since it has several files. Keep one of " + files);
            } else if (!comesToRest(files.getFirst())) {
                log.trouble(day.name(), "not listed yet, since " + files.getFirst() + " is still being written");
            } else if (endsInARow(files.getFirst())) {
                log.trouble(
                        day.name(),
                        "not listed yet, since " + files.getFirst()
                                + " may be cut short. If it is whole, end its last row with a line break");
            } else {
                return list(day, files.getFirst());
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        } catch (RuntimeException | IOException e) {
            log.trouble(day.name(), "not listed: " + Errors.explain(e).getMessage());
        }
        return false;
    }

    private boolean list(Timetable.Day day, Path file) throws IOException {
        Optional<Path> terms = setup.terms().filter(_ -> Sheet.isXml(Sheet.content(file)));
        List<FileTime> modified =
                List.of(Files.getLastModifiedTime(file), Files.getLastModifiedTime(terms.orElse(file)));
        Refused last = refused.get(file);
        if (last != null && last.modified().equals(modified) && System.nanoTime() - last.retryAtNs() < 0) {
            return false;
        }
        String subject = day.name() + " listing";
        log.tell(subject, "begun, from " + file);
        Keyboard.Answer answer = setup.keyboard()
                .giveWithKey(
                        "exchange list",
                        file,
                        "--name=" + day.name(),
                        "--new-name",
                        "--close=" + day.close(),
                        terms.map(path -> "--terms=" + path).stream().toList(),
                        setup.listing());
        if (answer.exit() != Exit.OK.code() && answer.exit() != Exit.UNAVAILABLE.code()) {
            long pauseNs = setup.timetable().pace(AFTER_A_REFUSAL, 4).toNanos();
            refused.put(file, new Refused(modified, System.nanoTime() + pauseNs));
        }
        log.tell(subject, (answer.orThrow() + answer.err()).strip().replaceAll("\\R", " "));
        log.mended(day.name());
        return true;
    }

    /** It watches a young file for a while. A time far in the future, as from a file server whose clock is ahead, counts as old. */
    private static boolean comesToRest(Path file) throws IOException, InterruptedException {
        FileTime modified = Files.getLastModifiedTime(file);
        Duration age = Duration.between(modified.toInstant(), Instant.now());
        if (age.abs().compareTo(AT_REST) < 0) {
            Thread.sleep(age.isNegative() ? AT_REST : AT_REST.minus(age));
        }
        return Files.getLastModifiedTime(file).equals(modified);
    }

    /** A copy that has stalled would give its last lot a smaller number. A workbook or a document does not read unless it is whole. */
    private static boolean endsInARow(Path file) throws IOException {
        if (!file.toString().endsWith(".csv")) {
            return false;
        }
        String text = SavedText.decode(Sheet.content(file));
        return !text.endsWith("\n") && !text.endsWith("\r");
    }

    /** A correction that comes after the listing must not go unnoticed, or capacity that is gone would be sold. */
    private boolean isUnheeded(Path file, AuctionInfo open) {
        try {
            FileTime modified = Files.getLastModifiedTime(file);
            Compared last = compared.get(file);
            if (last == null
                    || !last.modified().equals(modified)
                    || !last.auction().equals(open)) {
                last = new Compared(modified, open, differs(file, open));
                compared.put(file, last);
                if (last.differs()) {
                    log.tell(
                            open.name(),
                            file
                                    + " does not offer what is listed. Give 'gavel exchange amend' or 'postpone' if it is newer, and otherwise remove it");
                }
            }
            return last.differs();
        } catch (ClusterException | IOException e) {
            log.trouble(open.name() + " file", e);
            return false;
        }
    }

    /** Nothing tells whether a file is older than an amendment, so only the present offer will do. */
    private boolean differs(Path file, AuctionInfo open) {
        Map<String, Integer> offered;
        try {
            byte[] content = Sheet.content(file);
            List<Imports.Offered> rows = Sheet.isXml(content)
                    ? documents.read(file, content, open.name()).document().lots(List.of())
                    : Imports.LOTS.read(file.toString(), content).rows();
            offered = megawatts(rows.stream().map(Imports.Offered::lot).toList());
        } catch (IllegalArgumentException | UncheckedIOException _) {
            return true;
        }
        return !offered.equals(
                megawatts(Futures.await(reader.listing(open.id())).lots(open.capacity())));
    }

    private static Map<String, Integer> megawatts(List<Listing.Lot> lots) {
        return lots.stream().collect(Collectors.toMap(Listing.Lot::name, Listing.Lot::offeredMw, Integer::sum));
    }
}
