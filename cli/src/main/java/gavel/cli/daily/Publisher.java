package gavel.cli.daily;

import gavel.cli.Errors;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.clock.Times;
import gavel.client.iec.ResultDocuments;
import gavel.client.read.WholeDay;
import gavel.protocol.api.AuctionInfo;
import gavel.protocol.file.DurableFiles;
import gavel.protocol.file.KeyFile;
import gavel.protocol.file.Presence;
import gavel.protocol.ledger.Stage;
import gavel.wire.Digest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Publishes and audits each auction that has settled since the calendar began. That includes those listed by hand, since every
 * audit rests on the one before.
 */
final class Publisher {
    private static final String SETTLEMENT = "settlement";
    private static final String DOCUMENTS = "documents";

    private static final Duration LEAST_PAUSE = Duration.ofSeconds(5);
    private static final Duration MOST_PAUSE = Duration.ofMinutes(5);

    /** A step that keeps failing may take only about a tenth of the time. */
    private static final int PAUSE_PER_ATTEMPT = 10;

    /**
     * A settled auction, with the name of its folders.
     *
     * @param followsCurtailment whether it publishes the auction once more, as its latest curtailment has left it
     */
    record Job(String name, AuctionInfo auction, boolean followsCurtailment) {}

    private record Setback(long retryAtNs, Duration pause) {}

    private interface Step {
        void take() throws IOException;
    }

    private final Setup setup;
    private final Client client;
    private final Shelf shelf;
    private final Log log;
    private final Map<Map.Entry<String, String>, Setback> setbacks = new ConcurrentHashMap<>();
    private @Nullable Set<String> earlier;

    Publisher(Setup setup, Client client, Shelf shelf, Log log) {
        this.setup = setup;
        this.client = client;
        this.shelf = shelf;
        this.log = log;
    }

    /** In the order of their closes. The first call, which needs current auctions, fixes which are from before the calendar. */
    List<Job> unfinished(List<AuctionInfo> auctions) {
        List<Job> jobs = settled(auctions);
        Set<String> leftOut = earlier(jobs);
        return jobs.stream()
                .filter(job -> !leftOut.contains(job.auction().id().toString()) && !shelf.isDone(job.name()))
                .sorted(Comparator.comparingLong(job -> job.auction().closeNs()))
                .toList();
    }

    private Set<String> earlier(List<Job> jobs) {
        if (earlier == null) {
            earlier = shelf.earlier()
                    .orElseGet(() -> jobs.stream()
                            .filter(job -> !job.followsCurtailment() && isBeforeTheFirstDay(job))
                            .map(job -> job.auction().id().toString())
                            .collect(Collectors.toSet()));
        }
        try {
            shelf.keepEarlier(earlier);
        } catch (UncheckedIOException e) {
            // A full disk must not stop the listings.
            log.trouble("output", e);
        }
        return earlier;
    }

    private boolean isBeforeTheFirstDay(Job job) {
        Timetable.Day first = setup.timetable().day(0);
        return job.auction().closeNs() < Times.toNs(first.close())
                && !job.name().equals(first.name())
                && !shelf.isDone(job.name());
    }

    private static List<Job> settled(List<AuctionInfo> auctions) {
        Set<String> names = new HashSet<>(Set.of(".", ".."));
        List<Job> jobs = new ArrayList<>();
        for (AuctionInfo auction : auctions) {
            if (auction.stage() == Stage.SETTLED) {
                String name =
                        names.add(auction.name()) ? auction.name() : auction.name() + "@" + Shelf.tag(auction.id());
                jobs.add(new Job(name, auction, false));
                if (curtailments(auction) > 0) {
                    jobs.add(new Job(name + "+" + curtailments(auction), auction, true));
                }
            }
        }
        return jobs;
    }

    /** Traders wait for their awards, so those of every auction come before any audit, and wait for no other copy. */
    void work(List<Job> jobs) {
        try {
            Set<Job> published = new HashSet<>(jobs.stream()
                    .filter(job -> !shelf.isDone(job.name()) && publish(job))
                    .toList());
            shelf.alone(() -> {
                for (Job job : jobs) {
                    if (!shelf.isDone(job.name()) && audit(job) && published.contains(job)) {
                        shelf.markDone(job.name(), job.auction().id());
                        log.tell(job.name(), "done");
                    }
                }
            });
            setbacks.remove(Map.entry("", "folder"));
            log.mended("output");
        } catch (IOException | RuntimeException e) {
            setbacks.put(Map.entry("", "folder"), new Setback(0, Duration.ZERO));
            log.trouble("output", e);
        }
    }

    /** Those of other auctions are over, perhaps by another copy's work. */
    long failingSteps(List<Job> jobs) {
        Set<String> names = jobs.stream().map(Job::name).collect(Collectors.toSet());
        setbacks.keySet().removeIf(step -> step.getKey().isEmpty() ? jobs.isEmpty() : !names.contains(step.getKey()));
        return setbacks.size();
    }

    boolean hasFailedAudit(Job job) {
        return Presence.exists(report(job, "failed"));
    }

    private boolean publish(Job job) {
        Digest id = job.auction().id();
        Keyboard keyboard = setup.keyboard();
        boolean isPublic = folder(job, Shelf.PUBLIC, draft -> {
            keyboard.give("auction results", "--auction=" + id, "--out=" + draft.resolve("results.csv"))
                    .orThrow();
            if (hasDocuments(id)) {
                WholeDay day = day(id);
                DurableFiles.writeSecret(
                        draft.resolve("prices.xml"),
                        new ResultDocuments(id, day.listing(), setup.eic().orElseThrow())
                                .prices(day.result().lots())
                                .iterator());
            }
        });
        boolean isSettled = folder(job, SETTLEMENT, draft -> {
            keyboard.giveWithKey("exchange settlement", "--auction=" + id, "--out=" + draft.resolve("settlement.csv"))
                    .orThrow();
            AwardFiles.write(day(id), Futures.await(client.reader().auction(id.toString())), draft.resolve("awards"));
        });
        // Documents show the MW won, which no curtailment changes.
        boolean isDocumented = setup.eic().isEmpty()
                || job.followsCurtailment()
                || folder(job, DOCUMENTS, draft -> {
                    if (hasDocuments(id)) {
                        keyboard.giveWithKey(
                                        "exchange documents", "--auction=" + id, "--out=" + draft, setup.documents())
                                .orThrow();
                    } else {
                        Files.writeString(draft.resolve("none.txt"), "No document can describe this auction's lots.\n");
                    }
                });
        return isPublic && isSettled && isDocumented;
    }

    private boolean audit(Job job) {
        if (Presence.exists(report(job, "passed"))) {
            return true;
        }
        return folder(
                        job,
                        Shelf.EVIDENCE,
                        draft -> setup.keyboard()
                                .giveWithKey("audit export", job.auction().id(), "--out=" + draft)
                                .orThrow())
                && attempt(job, "audit", () -> judge(job));
    }

    private void judge(Job job) throws IOException {
        Keyboard.Answer answer = setup.keyboard()
                .give(
                        "audit",
                        shelf.at(Shelf.EVIDENCE, job.name()),
                        "--chain=" + shelf.chain(),
                        "--json",
                        setup.audit());
        boolean passed = answer.exit() == Exit.OK.code();
        Path report = report(job, passed ? "passed" : "failed");
        if (passed) {
            Files.deleteIfExists(report(job, "failed"));
        }
        DurableFiles.writeSecret(report, answer.out().getBytes(StandardCharsets.UTF_8));
        if (!passed) {
            throw new Failure(Exit.FAILED, "it did not pass. See " + report);
        }
    }

    private Path report(Job job, String verdict) {
        return shelf.at(Shelf.AUDITS, job.name() + "." + verdict + ".json");
    }

    private boolean hasDocuments(Digest auction) {
        return setup.eic().isPresent()
                && ResultDocuments.describe(Futures.await(client.reader().listing(auction)));
    }

    private WholeDay day(Digest auction) {
        return new WholeDay(client, auction, () -> KeyFile.read(setup.keyboard().key()));
    }

    private boolean folder(Job job, String kind, Shelf.Work work) {
        if (Presence.exists(shelf.at(kind, job.name()))) {
            setbacks.remove(Map.entry(job.name(), kind));
            return true;
        }
        return attempt(
                job,
                kind,
                () -> shelf.publish(kind, job.name(), draft -> {
                    int before = curtailmentsNow(job);
                    work.fill(draft);
                    // Each command reads them anew, and a folder's files must agree with each other and with its name.
                    if (curtailmentsNow(job) != (job.followsCurtailment() ? curtailments(job.auction()) : before)) {
                        throw new Failure(Exit.UNAVAILABLE, "the auction was curtailed meanwhile");
                    }
                }));
    }

    private int curtailmentsNow(Job job) {
        return curtailments(
                Futures.await(client.reader().auction(job.auction().id().toString())));
    }

    private static int curtailments(AuctionInfo auction) {
        return auction.capacity().curtailedAt().size();
    }

    private boolean attempt(Job job, String kind, Step step) {
        Map.Entry<String, String> key = Map.entry(job.name(), kind);
        String subject = job.name() + " " + kind;
        Setback last = setbacks.get(key);
        long startNs = System.nanoTime();
        if (last != null && startNs - last.retryAtNs() < 0) {
            return false;
        }
        try {
            log.tell(subject, "begun");
            step.take();
            setbacks.remove(key);
            log.tell(subject, "finished in %.1f s".formatted((System.nanoTime() - startNs) / 1e9));
            return true;
        } catch (IOException | RuntimeException e) {
            Duration pause = last == null
                    ? LEAST_PAUSE
                    : Collections.min(List.of(last.pause().multipliedBy(2), MOST_PAUSE));
            long endNs = System.nanoTime();
            setbacks.put(
                    key, new Setback(endNs + Math.max(pause.toNanos(), (endNs - startNs) * PAUSE_PER_ATTEMPT), pause));
            log.tell(
                    subject,
                    "failed, and will be tried again: " + Errors.explain(e).getMessage());
            return false;
        }
    }
}
