package gavel.oracle;

import gavel.oracle.history.Ask;
import gavel.oracle.history.Fault;
import gavel.oracle.history.Row;
import gavel.oracle.history.Step;
import gavel.oracle.history.Step.Command;
import gavel.oracle.history.Step.Event;
import gavel.oracle.history.Step.Machine;
import gavel.oracle.history.Step.Verb;
import gavel.oracle.history.Step.Via;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Makes up one short history. It has few prices and names, so that they collide, and only some of the features that it may have. */
final class Generator {
    private static final int LINES = 3;
    private static final List<Integer> PRICES = List.of(20, 30, 40, 50);
    private static final List<Integer> DEPOSITS = List.of(45, 2_500, 6_000);
    private static final Map<String, List<String>> REFERENCES =
            Map.of(Row.WHOLE, List.of("a", "b"), Row.DIVISIBLE, List.of("base", "peak"));

    /** Every history ends so: what is on its way arrives, and each folder has its chance to resend and to tell. */
    private static final List<Step> ENDING = Stream.of(
                    "main java> list",
                    "other java> list",
                    "arrive",
                    "main> resend",
                    "other> resend",
                    "main> list",
                    "other java> list",
                    "close",
                    "main java> list")
            .map(Step::parse)
            .toList();

    private static final List<Step> SUDDEN_ENDING = Stream.of("close", "main> list", "other java> list")
            .map(Step::parse)
            .toList();

    private final SplittableRandom random;
    private final Set<Feature> features;
    private final List<String> lots;
    private final List<Step> steps = new ArrayList<>();
    private final List<List<Row>> files = new ArrayList<>();
    private final List<Row> stated = new ArrayList<>();
    private boolean needsListing;
    private boolean wasPostponed;

    private Generator(Set<Feature> allowed, long seed) {
        random = new SplittableRandom(seed);
        features = allowed.stream()
                .sorted()
                .filter(feature -> Feature.ON_REQUEST.contains(feature) || chance(allowed.size() > 12 ? 45 : 90))
                .collect(Collectors.toSet());
        lots = has(Feature.CURVES, 100)
                ? pick(List.of(List.of(Row.DIVISIBLE), isCrowded() ? List.of(Row.DIVISIBLE) : Row.LOTS))
                : List.of(Row.WHOLE);
    }

    static List<Step> history(Set<Feature> allowed, long seed) {
        Generator generator = new Generator(allowed, seed);
        if (generator.isCrowded()) {
            Stream.of("main> list", "other> list").map(Step::parse).forEach(generator.steps::add);
        }
        for (int left = generator.random.nextInt(4, 11) + (generator.isCrowded() ? 4 : 0);
                left > 0 || generator.waiting().isPresent();
                left--) {
            generator.steps.add(generator.next());
        }
        List<Step> ending = generator.features.contains(Feature.SUDDEN_CLOSE) ? SUDDEN_ENDING : ENDING;
        return Stream.concat(generator.steps.stream(), ending.stream()).toList();
    }

    private Step next() {
        List<Event> events = Feature.brought(features, Event.class);
        if (waiting().isPresent()) {
            List<Event> orders = events.stream().filter(Event::isOrder).toList();
            if (!orders.isEmpty() && has(Feature.LATE_NEWS, 40)) {
                return event(pick(orders));
            }
            return command(waiting().orElseThrow() == Machine.MAIN ? Machine.OTHER : Machine.MAIN, Fault.NONE);
        }
        if (needsListing && chance(50)) {
            return event(Event.POSTPONE);
        }
        if (!events.isEmpty() && !steps.isEmpty() && chance(needsListing ? 40 : 22)) {
            return event(pick(events));
        }
        if (has(Feature.PLAIN_BIDS, 3)) {
            return Step.parse("other sealer> add north 90 " + Row.UNDATED);
        }
        if (has(Feature.SEALERS, 3) && !features.contains(Feature.ONLY_BOOKS)) {
            return Step.parse("other sealer> withdraw north");
        }
        List<Fault> faults = Feature.brought(features, Fault.class);
        return command(
                has(Feature.TWO_MACHINES, 45) ? Machine.OTHER : Machine.MAIN,
                !faults.isEmpty() && chance(steps.isEmpty() ? 15 : 40) ? pick(faults) : Fault.NONE);
    }

    /** The machine whose last command overlaps the next step. */
    private Optional<Machine> waiting() {
        return !steps.isEmpty()
                        && steps.getLast() instanceof Command last
                        && last.fault().overlapsNext()
                ? Optional.of(last.machine())
                : Optional.empty();
    }

    private Event event(Event event) {
        boolean lists = event == Event.POSTPONE || event == Event.NARROW;
        wasPostponed |= lists;
        needsListing = !lists
                && (needsListing || event == Event.CANCEL || event == Event.SUSPEND || event == Event.DROP_NORTH);
        return event;
    }

    private Command command(Machine machine, Fault fault) {
        Verb verb = verb();
        List<Row> rows = switch (verb) {
            case PLACE, ADD, SET ->
                !files.isEmpty() && mayRepeat(verb) && chance(30) ? again(pick(files)) : newFile(verb);
            case REPLACE, WITHDRAW -> has(Feature.CHANGE_FILES, 15) ? names(verb) : List.of(name(verb));
            case PUT_BOOK -> !files.isEmpty() && chance(30) ? again(pick(files)) : newFile(Verb.SET);
            case SET_BORDER -> {
                List<Row> file = !files.isEmpty() && chance(30) ? again(pick(files)) : newFile(Verb.SET);
                yield file.stream()
                        .filter(row -> row.lot().equals(file.getFirst().lot()))
                        .toList();
            }
            case PUT -> stated.isEmpty() || chance(70) ? newFile(verb) : List.of(place());
            case AGAIN, RESEND, LIST -> List.of();
        };
        rows.stream().filter(row -> row.ask().isPresent()).forEach(stated::add);
        boolean isOnlyALine = verb == Verb.PLACE && rows.toString().matches("\\[north \\d+ #\\d]");
        Via via = isOnlyALine && fault == Fault.NONE && has(Feature.SEALERS, 70)
                ? Via.SEALER
                : wasPostponed && verb.instructs() && has(Feature.LATE_NEWS, 15)
                        ? Via.BEHIND
                        : verb.puts() && chance(50) ? Via.JAVA : pick(List.of(Via.COMMAND, Via.FILE, Via.JAVA));
        return new Command(
                machine, via, fault == Fault.DAMAGED_KEY && !verb.instructs() ? Fault.NONE : fault, verb, rows);
    }

    private Verb verb() {
        if (has(Feature.BORDERS, 35)) {
            return Verb.SET_BORDER;
        }
        if (has(Feature.PUTS, 35)) {
            return has(Feature.BOOKS, 25) || features.contains(Feature.ONLY_BOOKS) ? Verb.PUT_BOOK : Verb.PUT;
        }
        if (has(Feature.BOOKS, 28)) {
            return Verb.SET;
        }
        if (wasPostponed && chance(25)) {
            return Verb.AGAIN;
        }
        if (features.contains(Feature.ONLY_BOOKS)) {
            return chance(80) ? Verb.SET : pick(List.of(Verb.LIST, Verb.RESEND));
        }
        if (stated.isEmpty() || chance(33)) {
            return has(Feature.SEVERAL, 20) ? Verb.ADD : Verb.PLACE;
        }
        return chance(15) ? pick(List.of(Verb.LIST, Verb.RESEND)) : chance(55) ? Verb.REPLACE : Verb.WITHDRAW;
    }

    /** Two rows of a lot seldom have the same price, reference or line. */
    private List<Row> newFile(Verb verb) {
        List<Row> rows = new ArrayList<>();
        int count = verb == Verb.SET && chance(12)
                ? 0
                : has(Feature.SEVERAL, isCrowded() ? 75 : 45) ? random.nextInt(2, 4) : 1;
        for (int i = 0; i < count; i++) {
            String lot = pick(lots);
            Row row = new Row(
                    lot,
                    ask(lot, mayRepeat(verb) ? 0 : isCrowded() ? steps.size() % 10 : steps.size()),
                    has(Feature.REFERENCES, 65) ? REFERENCES.get(lot).get(chance(70) ? 0 : 1) : "",
                    0,
                    deposit(),
                    Ask.NONE);
            List<Row> beside =
                    rows.stream().filter(other -> other.lot().equals(lot)).toList();
            if (beside.stream()
                            .noneMatch(other -> other.ask().equals(row.ask())
                                    || (!row.reference().isEmpty()
                                            && other.reference().equals(row.reference())))
                    || chance(5)) {
                rows.add(row);
            }
        }
        List<Row> file = has(Feature.LINES, verb == Verb.ADD ? 70 : 40) ? numbered(rows) : List.copyOf(rows);
        if (!file.isEmpty()) {
            files.add(file);
        }
        return file;
    }

    private List<Row> again(List<Row> file) {
        if (chance(isCrowded() ? 60 : 20)) {
            // The same bids on each other's lines, without the first, or without their references.
            return pick(List.of(
                    features.contains(Feature.LINES) ? numbered(file.reversed()) : file.reversed(),
                    file.subList(Math.min(1, file.size() - 1), file.size()),
                    file.stream()
                            .map(row -> new Row(row.lot(), row.ask(), "", row.line(), row.deposit(), Ask.NONE))
                            .toList()));
        }
        return has(Feature.LINES, 30) ? numbered(file) : file;
    }

    private List<Row> numbered(List<Row> rows) {
        Map<String, Integer> last = new HashMap<>();
        int first = chance(65) ? 1 : 2;
        return rows.stream()
                .map(row -> new Row(
                        row.lot(),
                        row.ask(),
                        row.reference(),
                        chance(10) ? 0 : last.merge(row.lot(), first, (line, _) -> line % LINES + 1),
                        row.deposit(),
                        Ask.NONE))
                .toList();
    }

    private List<Row> names(Verb verb) {
        String lot = pick(stated).lot();
        return IntStream.rangeClosed(1, 2)
                .mapToObj(line -> new Row(lot, verb == Verb.REPLACE ? ask(lot, 0) : Ask.NONE, "", line, 0, Ask.NONE))
                .toList();
    }

    /** A lot, or one of its lines. */
    private Row place() {
        return new Row(
                pick(stated).lot(), Ask.NONE, "", has(Feature.LINES, 60) ? random.nextInt(1, 3) : 0, 0, Ask.NONE);
    }

    private Row name(Verb verb) {
        Row bid = chance(50) ? stated.getLast() : pick(stated);
        Ask ask = verb == Verb.REPLACE ? ask(bid.lot(), 0) : has(Feature.CHANGE_FILES, 25) ? bid.ask() : Ask.NONE;
        int deposit = verb == Verb.REPLACE ? deposit() : 0;
        if (has(Feature.SLOTS, 6)) {
            return new Row(bid.lot(), ask, "", 0, deposit, bid.ask());
        }
        if (has(Feature.LINES, 35)) {
            return new Row(bid.lot(), ask, "", bid.line() > 0 ? bid.line() : random.nextInt(1, 3), deposit, Ask.NONE);
        }
        return new Row(bid.lot(), ask, chance(75) ? bid.reference() : "", 0, deposit, Ask.NONE);
    }

    private boolean isCrowded() {
        return features.contains(Feature.CROWDED);
    }

    private boolean mayRepeat(Verb verb) {
        return verb == Verb.SET || verb.puts() || features.contains(Feature.REPEATS);
    }

    private Ask ask(String lot, int odd) {
        int price = pick(PRICES) + odd;
        return new Ask(price, lot.equals(Row.WHOLE) ? 0 : price + 40);
    }

    private int deposit() {
        return has(Feature.DEPOSITS, 35) ? pick(DEPOSITS) : 0;
    }

    private boolean has(Feature feature, int percent) {
        return features.contains(feature) && chance(percent);
    }

    private boolean chance(int percent) {
        return random.nextInt(100) < percent;
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
