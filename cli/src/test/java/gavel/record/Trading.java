package gavel.record;

import gavel.record.Recording.Call;
import gavel.record.Recording.Lot;
import gavel.record.Recording.Receipt;
import gavel.record.Recording.Verb;
import gavel.record.Recording.Word;
import gavel.rehearsal.load.DayClock;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Makes up the traders' instructions, gives them, and writes down the answers. */
final class Trading {
    /** Each deposit is a cent above the one before, and covers any bid. */
    static final long FIRST_DEPOSIT = 1_000_000;

    private static final long ENDS_MS = 2_000;

    final Queue<Call> calls = new ConcurrentLinkedQueue<>();

    private final List<Lot> lots;
    private final long closeNs;
    private final DayClock clock;
    private final AtomicLong deposits = new AtomicLong(FIRST_DEPOSIT);

    /** Both of an account's machines change its latest bid, so that they often meet on one line. */
    private final Map<String, Word> latest = new ConcurrentHashMap<>();

    Trading(List<Lot> lots, long closeNs, DayClock clock) {
        this.lots = lots;
        this.closeNs = closeNs;
        this.clock = clock;
    }

    /** The pauses shrink to a tenth in the last two seconds. */
    void trade(String account, String name, Machine machine, long pauseMs, Random random)
            throws IOException, InterruptedException {
        while (clock.nowMs() < ENDS_MS) {
            Word last =
                    latest.getOrDefault(account, Word.withdrawal(lots.getFirst().name(), 1));
            Lot lot = lots.stream()
                    .filter(one -> one.name().equals(last.lot()))
                    .findFirst()
                    .orElseThrow();
            switch (random.nextInt(18)) {
                case 0, 1, 2, 3 -> give(account, name, machine, Verb.PLACE, bids(1 + random.nextInt(3), random));
                case 4, 5, 6 -> give(account, name, machine, Verb.REPLACE, List.of(bid(lot, last.line(), random)));
                case 7 -> give(account, name, machine, Verb.WITHDRAW, withdrawal(last, random));
                case 8, 9 -> give(account, name, machine, Verb.SET, book(random));
                case 10 -> give(account, name, machine, Verb.LIST, List.of());
                case 11, 12 -> give(account, name, machine, Verb.PUT, List.of(bid(lot, last.line(), random)));
                case 13, 14 -> give(account, name, machine, Verb.PUT, bids(1 + random.nextInt(3), random));
                case 15 -> give(account, name, machine, Verb.PUT, withdrawal(last, random));
                case 16 -> give(account, name, machine, Verb.PUT_BOOK, book(random));
                default -> give(account, name, machine, Verb.RESEND, List.of());
            }
            long nowMs = clock.nowMs();
            long waitMs = (long) (random.nextExponential() * (double) pauseMs);
            clock.sleepUntilMs(nowMs < -2_000 ? Math.min(nowMs + waitMs, -2_000) : nowMs + waitMs / 10);
        }
    }

    void give(String account, String name, Machine machine, Verb verb, List<Word> words)
            throws IOException, InterruptedException {
        words.stream().filter(word -> word.deposit() > 0).findFirst().ifPresent(bid -> latest.put(account, bid));
        long beganUs = clock.nowUs();
        Machine.Answer answer = machine.give(verb, words);
        long endedUs = clock.nowUs();
        List<Receipt> receipts = answer.bids().stream()
                .filter(bid -> bid.has("rank"))
                .map(bid -> new Receipt(
                        bid.path("slot").asText(),
                        Machine.cents(bid.path("deposit")),
                        stampUs(bid.path("rank").path("stampNs").asLong()),
                        bid.path("state").asText().equals("acknowledged")
                                || bid.path("status").asText().matches("won|lost")))
                .toList();
        List<Word> answered = words.stream()
                .map(word -> word.answered(answer.of().apply(word)))
                .toList();
        long overridesBeforeUs = answer.overridesBeforeNs().map(this::stampUs).orElse(beganUs);
        calls.add(new Call(
                account,
                name,
                verb,
                beganUs,
                endedUs,
                overridesBeforeUs,
                answered,
                answer.told(),
                receipts,
                answer.said()));
    }

    long stampUs(long stampNs) {
        return Math.floorDiv(stampNs - closeNs, 1000);
    }

    private List<Word> book(Random random) {
        return Stream.concat(bids(random.nextInt(12), random).stream(), Stream.of(Word.withdrawal("", 0)))
                .toList();
    }

    private static List<Word> withdrawal(Word bid, Random random) {
        return List.of(Word.withdrawal(bid.lot(), random.nextInt(3) == 0 ? 0 : bid.line()));
    }

    /** On different lines, and mostly on the first lots. */
    private List<Word> bids(int count, Random random) {
        List<Word> bids = new ArrayList<>();
        while (bids.size() < count) {
            Word bid = bid(
                    lots.get((int) (Math.pow(random.nextDouble(), 3) * lots.size())), 1 + random.nextInt(3), random);
            if (bids.stream().noneMatch(bid::reaches)) {
                bids.add(bid);
            }
        }
        return bids;
    }

    /** There are few prices, so that ties are common. */
    private Word bid(Lot lot, int line, Random random) {
        int mw = lot.mw() == 0 ? 0 : 1 + random.nextInt(40);
        return new Word(
                lot.name(),
                line,
                1_001 + 37L * random.nextInt(12),
                mw,
                deposits.incrementAndGet(),
                Recording.Told.UNCONFIRMED);
    }
}
