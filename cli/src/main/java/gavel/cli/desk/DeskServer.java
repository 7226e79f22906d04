package gavel.cli.desk;

import com.fasterxml.jackson.databind.node.TextNode;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.trader.Bids;
import gavel.client.trader.Caller;
import gavel.client.trader.Consent;
import gavel.client.trader.NotSent;
import gavel.client.trader.Progress;
import gavel.client.trader.Request;
import gavel.client.trader.Statement;
import gavel.node.web.LoopbackServer;
import gavel.node.web.Page;
import gavel.protocol.Listing;
import gavel.protocol.file.Json;
import gavel.sheet.Sheet;
import gavel.wire.Digest;
import io.vertx.core.Future;
import io.vertx.core.buffer.Buffer;
import io.vertx.core.http.HttpHeaders;
import io.vertx.ext.web.Route;
import io.vertx.ext.web.Router;
import io.vertx.ext.web.RoutingContext;
import io.vertx.ext.web.handler.BodyHandler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/** Serves a {@link Desk} and its page, on the loopback alone. */
final class DeskServer implements AutoCloseable {
    private static final String AUCTION = "/api/auctions/:auction/";

    /** An open page asks about each of its instructions several times in so long. */
    private static final Duration LAST_WORD = Duration.ofMillis(1500);

    /** Some hundreds of entries. */
    private static final int LOG_BYTES_SHOWN = 128 << 10;

    /** One try at an instruction. */
    private interface Attempt {
        Object make(Bids bids, Request request, Progress progress, Caller caller);
    }

    /** The body of a call that sends bids. */
    private record Body(Form form, Deed deed, Supplier<Request> request, Attempt attempt) {
        Body(Form form, Attempt attempt) {
            this(form, form.deed(), form::request, attempt);
        }
    }

    /** @param address as secret as its user's rights, while the desk runs */
    record Colleague(User user, String address) {}

    /**
     * @param users only the owner sees them
     * @param log its latest entries, oldest first
     */
    private record Firm(User you, List<Colleague> users, List<DeskLog.Entry> log) {}

    private final Gate gate;
    private final DeskLog log;
    private volatile String page = "";
    private final Backlog backlog = new Backlog();
    private final Tickets tickets = new Tickets(Runtime.getRuntime().maxMemory() / 8, backlog::isListed);
    private final Executor threads =
            Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
    private final LoopbackServer server = new LoopbackServer();

    DeskServer(Path account) {
        gate = new Gate(new Users(account));
        log = new DeskLog(account);
    }

    /** Returns the owner's address, which is as secret as the account's key while the desk runs. */
    String listen(Supplier<Desk> desk, int port) throws IOException {
        page = server.listen(port, router -> {
            new Page(DeskServer.class, "desk").mount(router);
            addApi(router, desk);
        });
        return page + "#" + gate.owner().token();
    }

    List<Colleague> colleagues() {
        return gate.badges().stream()
                .map(badge -> new Colleague(badge.granted().user(), page + "#" + badge.token()))
                .toList();
    }

    /** Drops the instructions that are not sent yet, gives their callers a moment to hear that, and returns how many there were. */
    long stopWaiting() {
        long dropped = backlog.stop();
        if (dropped > 0) {
            LockSupport.parkNanos(LAST_WORD.toNanos());
        }
        return dropped;
    }

    @Override
    public void close() {
        var _ = backlog.stop();
        server.close();
    }

    void addApi(Router router, Supplier<Desk> desk) {
        router.route().handler(Presence::note);
        router.get("/api/proof").handler(gate::prove);
        router.route().handler(gate::recognise);
        // Its status stands for the earlier call's, so a 401 here would say that an earlier desk had changed nothing.
        router.get("/api/answers/:ticket").handler(http -> {
            (Gate.badge(http).isPresent() ? tickets.collect(ticket(http)) : Tickets.GONE).send(http);
        });
        router.route().handler(gate::requireToken);
        // Given a form's type, the next handler would decode the body, and log what it cannot.
        router.post().handler(http -> {
            http.request().headers().remove(HttpHeaders.CONTENT_TYPE);
            http.next();
        });
        router.post().handler(BodyHandler.create(false).setBodyLimit(Sheet.MAX_BYTES));
        router.post().handler(gate::recogniseAgain);

        router.post("/api/answers/:ticket/drop")
                .handler(http -> drop(Gate.user(http), ticket(http)).send(http));
        serve(
                router.get("/api/firm"),
                (http, _) -> new Firm(
                        Gate.user(http),
                        Gate.user(http).equals(User.OWNER) ? colleagues() : List.of(),
                        log.read(LOG_BYTES_SHOWN).entries()));
        router.get("/api/waiting").handler(http -> new Answer(200, backlog.list()).send(http));
        serve(router.get("/api/overview"), (http, _) -> overview(desk.get(), http));
        serve(
                router.post("/api/files/:kind"),
                (http, _) -> Form.read(
                        kind(http),
                        fileName(http),
                        bytes(http),
                        () -> desk.get().folder()));
        serve(router.get(AUCTION + "bids"), (http, progress) -> statement(desk.get(), http, progress));
        serve(router.get(AUCTION + "listing"), (http, _) -> desk.get().listing(auction(http)));
        serve(router.get(AUCTION + "pulse"), (http, _) -> desk.get().pulse(auction(http)));
        serve(router.get(AUCTION + "end"), (http, _) -> desk.get().end(auction(http)));
        serve(router.get(AUCTION + "awards"), (http, _) -> desk.get().awards(auction(http)));
        serve(router.post(AUCTION + "plan"), (http, _) -> {
            Form form = form(http);
            Gate.user(http).require(form.deed(), () -> desk.get().listing(auction(http)));
            return desk.get()
                    .bids(auction(http))
                    .plan(form.request(), consent(form).get());
        });
        take(router.post(AUCTION + "send"), desk, http -> {
            Form form = form(http);
            Supplier<Consent> consent = consent(form);
            BooleanSupplier anEarlierFailed = backlog.anyFailed(form.after().orElse(Set.of()));
            return new Body(form, (bids, request, progress, caller) -> {
                // It would bring back the very bid that the other was to lower or withdraw.
                if (form.kind() == Form.Kind.AGAIN && anEarlierFailed.getAsBoolean()) {
                    throw new ClusterException(
                            true,
                            "nothing was sent or stored: an instruction that was to go first was not confirmed, so the waiting bids are not placed again");
                }
                Consent whole = form.document()
                        .map(document -> document.forSending(desk.get().folder(), consent.get()))
                        .orElseGet(consent);
                return bids.send(request, whole, progress, caller);
            });
        });
        take(router.post(AUCTION + "book"), desk, http -> {
            Form.Book book = Json.decode(Form.Book.class, bytes(http));
            return new Body(
                    book.form(),
                    (bids, request, progress, caller) ->
                            Booked.of(bids.send(request, book.consent(), progress, caller)));
        });

        take(router.post(AUCTION + "put"), desk, http -> {
            Form.Direct direct = Json.decode(Form.Direct.class, bytes(http));
            return new Body(
                    direct.form(),
                    direct.deed(),
                    direct::request,
                    (bids, request, _, caller) -> Futures.join(bids.put(request, direct.consent(), caller)));
        });
        Answer tooLarge = Answer.problem(413, "The file or book is larger than " + (Sheet.MAX_BYTES >> 20) + " MiB.");
        router.errorHandler(413, tooLarge::send);
    }

    private void serve(Route route, BiFunction<RoutingContext, Progress, Object> action) {
        route.handler(http -> {
            Tickets.Job job = new Tickets.Job();
            start(http, job, () -> action.apply(http, job)).onSuccess(answer -> answer.send(http));
        });
    }

    /** A caller that takes a ticket can drop its instruction, so that waits for as long as it must. Any other is soon told that nothing was sent. */
    private void take(Route route, Supplier<Desk> desk, Function<RoutingContext, Body> read) {
        route.handler(http -> {
            Tickets.Job job = new Tickets.Job();
            Presence presence = Presence.of(http);
            Digest auction;
            Instruction instruction;
            try {
                auction = auction(http);
                instruction = new Instruction(presence.arriveIn(desk.get().folder()), presence::isThere, job.answer);
            } catch (RuntimeException e) {
                Answer.failure(new CompletionException(e)).send(http);
                return;
            }
            Gate.Badge badge = Gate.badge(http).orElseThrow();
            instruction.isBy(Gate.user(http).name(), () -> gate.isCurrent(badge));
            job.isFor(instruction);
            Optional<Backlog.Place> place =
                    takesTicket(http) ? Optional.of(backlog.add(job.ticket, auction, instruction)) : Optional.empty();
            Duration patience = place.isPresent() ? ChronoUnit.FOREVER.getDuration() : Futures.PATIENCE;
            start(http, job, () -> {
                        Body body = read.apply(http);
                        User user = Gate.user(http);
                        Supplier<Listing> listing = () -> instruction.persist(
                                CompletableFuture.allOf(),
                                patience,
                                () -> NotSent.unlessRead(() -> desk.get().listing(auction)));
                        CompletableFuture<?> earlier = log.admit(user, auction, body.deed(), job, () -> {
                            user.require(body.deed());
                            CompletableFuture<?> before = queue(desk.get(), auction, body, instruction, place);
                            user.require(body.deed(), listing);
                            return before;
                        });
                        Supplier<Object> sending = () -> {
                            Request request = body.request().get();
                            return instruction.persist(
                                    earlier,
                                    patience,
                                    () -> body.attempt()
                                            .make(
                                                    NotSent.unlessRead(
                                                            () -> desk.get().bids(auction)),
                                                    request,
                                                    job,
                                                    instruction));
                        };
                        return body.form()
                                .document()
                                .<Object>map(
                                        document -> document.send(desk.get().folder(), body.form(), listing, sending))
                                .orElseGet(sending);
                    })
                    .onSuccess(answer -> {
                        if (!presence.isAnswered()) {
                            var _ = instruction.drop("its caller had hung up");
                        }
                        answer.send(http);
                    });
        });
    }

    /** Returns what completes when it is the instruction's turn. */
    private static CompletableFuture<?> queue(
            Desk desk, Digest auction, Body body, Instruction instruction, Optional<Backlog.Place> place) {
        if (place.isEmpty()) {
            return CompletableFuture.allOf();
        }
        CompletableFuture<?> earlier = place.get().fill(body.form());
        instruction
                .persist(
                        CompletableFuture.allOf(),
                        ChronoUnit.FOREVER.getDuration(),
                        () -> NotSent.unlessRead(() -> desk.left(auction)))
                .ifPresent(left -> instruction.dropAfter(left, "the auction has closed"));
        return earlier;
    }

    /** Each action has a thread of its own, so that those which wait for validators hold up no other. */
    private Future<Answer> start(RoutingContext http, Tickets.Job job, Supplier<Object> action) {
        var _ = CompletableFuture.supplyAsync(action, threads)
                .handle((body, error) -> error != null
                        ? Answer.failure(error)
                        : body instanceof Answer answer ? answer : new Answer(200, body))
                .thenAccept(job.answer::complete);
        return Future.fromCompletionStage(
                takesTicket(http) ? tickets.soon(job) : job.answer, http.vertx().getOrCreateContext());
    }

    private Supplier<Consent> consent(Form form) {
        Supplier<Set<Digest>> own = backlog.slotsOf(form.after().orElse(Set.of()));
        return () -> form.consent(own.get());
    }

    private Answer drop(User user, String ticket) {
        Optional<Instruction> found = backlog.instruction(ticket);
        if (found.filter(it -> !user.oversees(it.user())).isPresent()) {
            return Answer.problem(
                    403,
                    user.name() + " " + user.rights() + ", so cannot drop an instruction of "
                            + found.get().user());
        }
        return backlog.drop(ticket, user)
                .map(dropped -> new Answer(200, Map.of("dropped", dropped)))
                .orElse(Tickets.GONE);
    }

    private static boolean takesTicket(RoutingContext http) {
        return "respond-async".equals(http.request().getHeader("prefer"));
    }

    private static String ticket(RoutingContext http) {
        return Objects.requireNonNull(http.pathParam("ticket"));
    }

    /** Every book that was set adds its rows to the earlier amounts, so a program can ask to go without them. */
    private static Statement statement(Desk desk, RoutingContext http, Progress progress) {
        String earlier = http.request().getParam("earlier", "true");
        Bids bids = Boolean.parseBoolean(earlier)
                ? desk.bids(auction(http))
                : desk.bids(auction(http)).recent();
        Statement all = stored(http)
                ? bids.storedStatement()
                : pushed(http) ? desk.pushedStatement(auction(http), bids, progress) : bids.statement(progress);
        return Boolean.parseBoolean(earlier) || earlier.equals("recent")
                ? all
                : new Statement(all.auction(), all.bids(), List.of(), all.exposure(), all.caveats());
    }

    private static Digest auction(RoutingContext http) {
        return Digest.fromHex(Objects.requireNonNull(http.pathParam("auction")));
    }

    private static String fileName(RoutingContext http) {
        return http.request().getParam("name", "the file");
    }

    private static Form.Kind kind(RoutingContext http) {
        return Json.decode(Form.Kind.class, TextNode.valueOf(http.pathParam("kind")));
    }

    /** Whether the answer is to come from the folder alone. */
    private static Desk.Overview overview(Desk desk, RoutingContext http) {
        if (stored(http)) {
            return desk.storedOverview();
        }
        return pushed(http) ? desk.pushedOverview() : desk.overview();
    }

    private static boolean pushed(RoutingContext http) {
        return Boolean.parseBoolean(http.request().getParam("pushed"));
    }

    private static boolean stored(RoutingContext http) {
        return Boolean.parseBoolean(http.request().getParam("stored"));
    }

    private static byte[] bytes(RoutingContext http) {
        byte[] body = Objects.requireNonNullElseGet(http.body().buffer(), Buffer::buffer)
                .getBytes();
        return PageCipher.of(http).map(page -> page.decryptRequest(body)).orElse(body);
    }

    private static Form form(RoutingContext http) {
        return Json.decode(Form.class, bytes(http));
    }
}
