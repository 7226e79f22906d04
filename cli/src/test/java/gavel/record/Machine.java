package gavel.record;

import com.fasterxml.jackson.databind.JsonNode;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.trader.BidName;
import gavel.client.trader.Bids;
import gavel.client.trader.Consent;
import gavel.client.trader.NotSent;
import gavel.client.trader.NothingSent;
import gavel.client.trader.Outcome;
import gavel.client.trader.Progress;
import gavel.client.trader.Put;
import gavel.client.trader.Repricing;
import gavel.client.trader.Request;
import gavel.client.trader.Saved;
import gavel.client.trader.Slip;
import gavel.client.trader.Statement;
import gavel.client.trader.Wish;
import gavel.protocol.Money;
import gavel.protocol.file.Json;
import gavel.record.Recording.Told;
import gavel.record.Recording.Verb;
import gavel.record.Recording.Word;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** One of an account's folders, and the client that works in it. */
interface Machine {
    /** {@code of} says what the trader was told of each word, and {@code bids} are as both clients write them in JSON. */
    record Answer(
            Told told, Function<Word, Told> of, List<JsonNode> bids, String said, Optional<Long> overridesBeforeNs) {
        Answer(Told told, Function<Word, Told> of, List<JsonNode> bids, String said) {
            this(told, of, bids, said, Optional.empty());
        }

        Answer(Told told, String said) {
            this(told, _ -> told, List.of(), said);
        }
    }

    Answer give(Verb verb, List<Word> words) throws IOException, InterruptedException;

    private static List<Wish> wishes(List<Word> words) {
        return words.stream()
                .filter(word -> word.deposit() > 0)
                .map(word -> new Wish(
                        word.lot(),
                        new Money(word.amount()),
                        Optional.of(word.mw()).filter(mw -> mw > 0),
                        Optional.of(new Money(word.deposit())),
                        "bid " + word.deposit(),
                        String.valueOf(word.line()),
                        Optional.empty()))
                .toList();
    }

    /** A direct instruction's answer has a row for each word, or one for a whole book. */
    private static Answer saved(JsonNode saved, List<Word> words, String said) {
        List<Told> rows = saved.findValuesAsText("verdict").stream()
                .map(verdict -> verdict.equals("saved") ? Told.DONE : Told.valueOf(verdict.toUpperCase(Locale.ROOT)))
                .toList();
        return new Answer(
                rows.stream().allMatch(Told.DONE::equals) ? Told.DONE : Told.UNCONFIRMED,
                word -> rows.get(rows.size() == 1 ? 0 : words.indexOf(word)),
                List.of(),
                said + saved.findValuesAsText("why") + saved.path("alerts"),
                Optional.of(saved.required("overridesBeforeNs").asLong()));
    }

    private static String line(Word word) {
        return word.line() == 0 ? "" : String.valueOf(word.line());
    }

    /** A program that keeps one {@code Trader}. */
    record Library(Bids bids, Duration patience) implements Machine {
        @Override
        public Answer give(Verb verb, List<Word> words) {
            try {
                return switch (verb) {
                    case PLACE -> send(new Request.Place(wishes(words)));
                    case SET -> send(new Request.Book(wishes(words)));
                    case REPLACE ->
                        send(new Request.Replace(wishes(words).stream()
                                .map(wish -> new Repricing(
                                        BidName.onLine(wish.lot(), wish.line()),
                                        wish.amount(),
                                        wish.quantity(),
                                        wish.deposit(),
                                        Map.of()))
                                .toList()));
                    case WITHDRAW ->
                        send(new Request.Withdraw(words.stream()
                                .map(word -> BidName.onLine(word.lot(), line(word)))
                                .toList()));
                    case PUT -> await(bids.put(puts(words), Consent.NONE), words);
                    case PUT_BOOK -> await(bids.putBook(wishes(words), Consent.NONE), words);
                    case LIST -> {
                        Statement list = bids.statement(Progress.NONE);
                        Told told = list.conclusion() == Outcome.Conclusion.CONFIRMED ? Told.DONE : Told.UNCONFIRMED;
                        yield new Answer(
                                told,
                                _ -> told,
                                json(list.bids()),
                                list.caveats().toString());
                    }
                    case RESEND -> {
                        bids.resend(Progress.NONE);
                        yield new Answer(Told.DONE, "");
                    }
                };
            } catch (NothingSent | NotSent e) {
                return new Answer(Told.NOTHING_SENT, e.toString());
            } catch (ClusterException e) {
                return new Answer(Told.REFUSED, e.toString());
            } catch (RuntimeException e) {
                return new Answer(Told.CRASHED, e + " at " + List.of(e.getStackTrace()));
            }
        }

        private static List<Put> puts(List<Word> words) {
            Word first = words.getFirst();
            return first.deposit() == 0
                    ? List.of(Put.withdrawal(first.lot(), line(first)))
                    : wishes(words).stream().map(Put::bid).toList();
        }

        private static Answer await(CompletableFuture<Saved> answer, List<Word> words) {
            return saved(Json.mapper().valueToTree(Futures.join(answer)), words, "");
        }

        private Answer send(Request request) {
            Outcome outcome = bids.send(request, Consent.of(Slip.Kind.FURTHER), Progress.NONE, patience);
            Told whole = outcome.conclusion() == Outcome.Conclusion.CONFIRMED ? Told.DONE : Told.UNCONFIRMED;
            Function<Word, Told> of = word -> {
                List<Outcome.Verdict> verdicts = outcome.rows().stream()
                        .filter(row -> word.reaches(Word.withdrawal(
                                row.step().lot(), Integer.parseInt(row.step().line()))))
                        .map(Outcome.Row::verdict)
                        .distinct()
                        .toList();
                return verdicts.size() == 1 ? Told.valueOf(verdicts.getFirst().name()) : whole;
            };
            List<String> why = outcome.rows().stream()
                    .flatMap(row -> row.why().stream())
                    .distinct()
                    .toList();
            return new Answer(whole, of, json(outcome.bids()), why + " " + outcome.caveats());
        }

        private static List<JsonNode> json(List<?> bids) {
            return bids.stream().<JsonNode>map(Json.mapper()::valueToTree).toList();
        }
    }

    /** A script that starts {@code gavel bid} each time. It has no way to resend, and lists instead. */
    record Commands(Shell shell, Path folder) implements Machine {
        @Override
        public Answer give(Verb verb, List<Word> words) throws IOException, InterruptedException {
            List<Object> line = new ArrayList<>(List.of("bid"));
            line.addAll(
                    switch (verb) {
                        case PLACE -> List.of("send", file(words, true), "--further");
                        case SET -> List.of("set", file(words, true));
                        case REPLACE -> List.of("replace", "--file", file(words, false));
                        case WITHDRAW -> naming(words.getFirst(), "withdraw");
                        case PUT ->
                            words.getFirst().deposit() == 0
                                    ? naming(words.getFirst(), "put", "--withdraw")
                                    : List.of("put", "--file", file(words, true));
                        case PUT_BOOK -> List.of("put", "--book", "--file", file(words, true));
                        case LIST, RESEND -> List.of("list");
                    });
            line.addAll(List.of("--json", "--account", folder, "--auction", RecordedDay.AUCTION));
            Shell.Ran ran = shell.run(line.toArray());
            String said = "exit " + ran.exit() + ": " + ran.err();
            if (ran.exit() > 3 || ran.out().isBlank()) {
                return new Answer(Told.CRASHED, said);
            }
            JsonNode json = Json.decode(JsonNode.class, ran.out());
            if (json.has("error")) {
                boolean unsent = ran.exit() == 2 || said.contains("nothing was sent");
                boolean refused = ran.exit() == 1 || said.contains("the book was not set");
                return new Answer(unsent ? Told.NOTHING_SENT : refused ? Told.REFUSED : Told.UNCONFIRMED, said);
            }
            if (verb.isDirect()) {
                return saved(json, words, said);
            }
            List<JsonNode> bids = json.findParents("slot");
            Told whole = ran.exit() == 0 ? Told.DONE : Told.UNCONFIRMED;
            Function<Word, Told> of = word -> bids.stream()
                            .anyMatch(bid -> cents(bid.path("deposit")) == word.deposit()
                                    && bid.path("state").asText().equals("refused"))
                    ? Told.REFUSED
                    : whole;
            return new Answer(whole, of, bids, said);
        }

        private static List<String> naming(Word word, String... command) {
            Stream<String> name =
                    word.line() == 0 ? Stream.of(word.lot()) : Stream.of(word.lot(), "--line", line(word));
            return Stream.concat(Stream.of(command), name).toList();
        }

        private Path file(List<Word> words, boolean referenced) throws IOException {
            List<String> rows =
                    new ArrayList<>(List.of("lot,line,amount,quantity,deposit," + (referenced ? "reference" : "note")));
            wishes(words)
                    .forEach(wish -> rows.add("%s,%s,%s,%s,%s,%s"
                            .formatted(
                                    wish.lot(),
                                    wish.line(),
                                    wish.amount(),
                                    wish.quantity().map(String::valueOf).orElse(""),
                                    wish.deposit().orElseThrow(),
                                    wish.reference())));
            return Files.write(Path.of(folder + ".csv"), rows);
        }
    }

    static long cents(JsonNode euros) {
        return Math.round(euros.asDouble() * 100);
    }
}
