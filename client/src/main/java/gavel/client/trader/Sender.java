package gavel.client.trader;

import gavel.client.Bidding;
import gavel.client.Fate;
import gavel.client.Futures;
import gavel.protocol.api.Reason;
import gavel.protocol.bid.Entries;
import gavel.protocol.bid.Prepared;
import gavel.protocol.lane.Receipt;
import gavel.protocol.lane.ReceiptHeader;
import gavel.protocol.tally.ProvedRow;
import gavel.protocol.tally.RevealedRow;
import gavel.protocol.tally.Summary;
import gavel.wire.Digest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The one place where a listing's stored entries are sent, and where their fates are asked for. Thread-safe. */
final class Sender {
    private static final int ASKED_TOGETHER = 4096;
    private static final int PROGRESS_MS = 100;

    private record Answer(Word word, Fate fate) {}

    private final Stores stores;
    private final Stores.Store store;
    private final Survey survey;
    private final Supplier<Bidding> connect;
    private @Nullable Bidding bidding;

    /** Each completes once its answer is among the {@link #arrived}. It is guarded as words are. */
    private final Map<Word, CompletableFuture<Void>> onTheirWay = new HashMap<>();

    /** Answers come on the library's threads, which must not wait for a look. */
    private final Queue<Answer> arrived = new ConcurrentLinkedQueue<>();

    /** What this process has sealed and not yet sent. Sent as they are, they become targets for later bids' links. */
    private final Map<Digest, Prepared> linkable = new ConcurrentHashMap<>();

    Sender(Stores stores, Stores.Store store, Survey survey, Supplier<Bidding> connect) {
        this.survey = survey;
        this.stores = stores;
        this.store = store;
        this.connect = connect;
    }

    /** From the first call on, the client keeps its connections ready for the close. */
    synchronized Bidding bidding() {
        if (bidding == null) {
            bidding = connect.get();
        }
        return bidding;
    }

    /** Links and signs them. These bytes are the only ones that their slots ever have. */
    Entries sign(List<Prepared> entries) {
        entries.forEach(entry -> linkable.put(entry.slot(), entry));
        return bidding().sign(entries);
    }

    /**
     * Sends those that have no receipt and are not on their way. It returns once each has an answer, none has come for
     * {@code patience}, or the thread is interrupted. The sending goes on behind it.
     */
    void send(List<Word> words, Progress progress, Duration patience) {
        await(stores.look(() -> start(words)), progress, patience);
        collect();
    }

    /** Sends as {@link #send} does. Each group's future completes once its words have answers for {@link #collect}. */
    List<CompletableFuture<Void>> sendUnawaited(List<List<Word>> groups) {
        return stores.look(() -> {
            var _ = start(groups.stream().flatMap(List::stream).toList());
            return groups.stream()
                    .map(words -> CompletableFuture.allOf(
                            due(words).map(onTheirWay::get).toArray(CompletableFuture<?>[]::new)))
                    .toList();
        });
    }

    /** Waits in the same way for such words that other callers have sent, or are about to. It says whether there were any. */
    boolean awaitOthers(Predicate<Word> such, Duration patience) {
        List<CompletableFuture<Void>> answers = stores.look(() -> {
            collect();
            Stream<Word> unsent = linkable.keySet().stream().flatMap(slot -> store.words().in(slot).stream());
            return start(Stream.concat(onTheirWay.keySet().stream(), unsent)
                    .filter(such)
                    .toList());
        });
        await(answers, Progress.NONE, patience);
        collect();
        return !answers.isEmpty();
    }

    /** Sends a part of a set, waits as {@link #send} does, and then gives up. The folder keeps none of the answers. */
    List<Fate> sendOnce(Entries entries, Progress progress, Duration patience) {
        List<CompletableFuture<Fate>> fates = bidding().sendChanges(entries);
        await(fates, progress, patience);
        fates.forEach(fate -> fate.complete(new Fate.Unknown()));
        List<Fate> answers = fates.stream().map(CompletableFuture::join).toList();
        heed(answers.stream());
        return answers;
    }

    /** If one of the exchange's orders has stopped an entry, the folder is out of date, and the next should go by that order. */
    private void heed(Stream<Fate> fates) {
        if (fates.flatMap(fate -> fate.against().stream())
                .anyMatch(reason -> reason.isFinal() ? reason != Reason.CLOSED : reason == Reason.UNKNOWN_ACCOUNT)) {
            var _ = survey.start(Survey.Depth.TIME);
        }
    }

    /** Takes in the answers that have come. */
    void collect() {
        if (arrived.isEmpty()) {
            return;
        }
        var _ = stores.look(() -> {
            List<Answer> answers =
                    Stream.generate(arrived::poll).takeWhile(Objects::nonNull).toList();
            answers.forEach(answer -> onTheirWay.remove(answer.word()));
            heed(answers.stream().map(Answer::fate));
            return learn(answers);
        });
    }

    /** Asks for the receipts of those entries in doubt that {@code worthAsking} picks, and sends none. */
    void lookUp(UnaryOperator<List<Word>> worthAsking, Progress progress) {
        collect();
        List<Word> inDoubt = stores.look(() -> store.words().unproven().stream()
                .map(Word::witness)
                .filter(word -> !word.hasFailed())
                .distinct()
                .filter(word -> !onTheirWay.containsKey(word))
                .toList());
        ask(worthAsking.apply(inDoubt), progress, run -> Futures.await(bidding().lookUpIfThereIsTime(run)));
    }

    /** Asks for each entry's row, after the settlement. */
    void lookUpRows(Supplier<Summary> result, Keys keys, Progress progress) {
        List<Word> open = stores.look(() -> store.words().all().stream()
                .filter(word -> word.revealed.isEmpty() && !word.excluded)
                // Rows that are asked for together share their page's proof.
                .sorted(Comparator.comparing(word -> word.id.lot()))
                .toList());
        if (!open.isEmpty()) {
            Summary summary = result.get();
            ask(
                    open,
                    progress,
                    run -> keys.withAny(key -> Futures.await(bidding().fates(summary, run, key))));
        }
    }

    private List<CompletableFuture<Void>> start(List<Word> words) {
        collect();
        List<Word> due = due(words).distinct().toList();
        Map<Boolean, List<Word>> byIsChange = due.stream()
                .filter(word -> !onTheirWay.containsKey(word))
                .collect(Collectors.groupingBy(word -> word.isWithdrawal()
                        || word.listing
                                        .on(word.id.lot())
                                        .getOrDefault(word.id.line(), List.of())
                                        .size()
                                > 1));
        byIsChange.forEach((changes, some) -> some.stream()
                .collect(Collectors.groupingBy(word -> linkable.containsKey(word.slot)))
                .values()
                .forEach(alike -> {
                    Iterator<CompletableFuture<Fate>> fates =
                            dispatch(alike, changes).iterator();
                    alike.forEach(word ->
                            onTheirWay.put(word, fates.next().thenAccept(fate -> arrived.add(new Answer(word, fate)))));
                }));
        return due.stream().map(onTheirWay::get).toList();
    }

    private static Stream<Word> due(List<Word> words) {
        return words.stream().filter(word -> !word.isProven()).map(Word::witness);
    }

    private List<CompletableFuture<Fate>> dispatch(List<Word> alike, boolean changes) {
        if (!linkable.containsKey(alike.getFirst().slot)) {
            return changes
                    ? bidding().sendChanges(Word.bytes(alike))
                    : bidding().send(Word.bytes(alike));
        }
        List<Prepared> fresh =
                alike.stream().map(word -> linkable.remove(word.slot)).toList();
        return changes ? bidding().sendChanges(fresh) : bidding().send(fresh);
    }

    /** It looks at intervals, because waking for each answer would take the thread that checks receipts as long again. */
    private static void await(List<? extends CompletableFuture<?>> answers, Progress progress, Duration patience) {
        CountDownLatch left = new CountDownLatch(answers.size());
        answers.forEach(answer -> {
            var _ = answer.thenRun(left::countDown);
        });
        try {
            int done = 0;
            long advancedNs = System.nanoTime();
            while (done < answers.size() && System.nanoTime() - advancedNs < patience.toNanos()) {
                var _ = left.await(PROGRESS_MS, TimeUnit.MILLISECONDS);
                int now = answers.size() - (int) left.getCount();
                if (now > done) {
                    done = now;
                    advancedNs = System.nanoTime();
                    progress.sent(done, answers.size());
                }
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Keeps the answers run by run, so that a command that is stopped need not start again. */
    private void ask(List<Word> words, Progress progress, Function<Entries, List<Fate>> question) {
        for (int from = 0; from < words.size(); from += ASKED_TOGETHER) {
            List<Word> run = words.subList(from, Math.min(words.size(), from + ASKED_TOGETHER));
            List<Fate> fates = question.apply(Word.bytes(run));
            var _ = stores.look(() -> learn(IntStream.range(0, run.size())
                    .mapToObj(i -> new Answer(run.get(i), fates.get(i)))
                    .toList()));
            var _ = stores.flush();
            progress.sent(from + run.size(), words.size());
        }
    }

    private int learn(List<Answer> answers) {
        Map<ReceiptHeader, Fact.Receipts> byBatch = new HashMap<>();
        for (Answer answer : answers) {
            Word word = answer.word();
            switch (answer.fate()) {
                case Fate.Acknowledged(Receipt receipt) ->
                    byBatch.computeIfAbsent(
                                    receipt.next().header(), _ -> new Fact.Receipts(receipt.next(), new ArrayList<>()))
                            .leaves()
                            .add(new Fact.Leaf(word.slot, receipt.path()));
                case Fate.Revealed(RevealedRow row, ProvedRow proof) ->
                    store.learn(
                            new Fact.Revealed(word.slot, row, Optional.of(proof).filter(_ -> word.receipt.isEmpty())));
                case Fate.Excluded _ -> store.learn(new Fact.Excluded(word.slot));
                case Fate.Refused _, Fate.Unknown _ ->
                    answer.fate()
                            .against()
                            .filter(reason -> !word.against.equals(Optional.of(reason)))
                            .ifPresent(reason -> store.learn(new Fact.TurnedAway(word.slot, reason)));
            }
        }
        byBatch.values().forEach(store::learn);
        return answers.size();
    }
}
