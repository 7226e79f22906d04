package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.daily.Keyboard;
import gavel.cli.daily.Rounds;
import gavel.cli.daily.Setup;
import gavel.cli.daily.Timetable;
import gavel.client.Client;
import gavel.client.ClusterException;
import gavel.client.Futures;
import gavel.client.iec.CapacityDocument;
import gavel.client.iec.Parties;
import gavel.crypto.sign.VerifyingKey;
import gavel.node.web.LoopbackServer;
import gavel.protocol.file.Presence;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Role;
import gavel.protocol.market.Collateral;
import gavel.protocol.market.Disclosure;
import gavel.protocol.market.Ties;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "run",
        description = {
            "Play the daily calendar until stopped: list each day's capacity file, and publish and audit each result.",
            "It needs a key with the role market. It may be killed at any moment, and two copies may run."
        },
        footer = "  gavel exchange run --from 2027-03-01 --close 11:00 --zone Europe/Berlin --inbox inbox --out days")
final class RunCommand extends ExchangeAction {
    private static final Duration LIST_FROM = Duration.ofHours(4);
    private static final Duration LIST_UNTIL = Duration.ofMinutes(30);

    @Option(names = "--from", required = true, paramLabel = "DATE", description = "The day of the first close.")
    private LocalDate from;

    @Option(
            names = "--close",
            required = true,
            paramLabel = "TIME",
            description = "The time of each close, such as 11:00.")
    private LocalTime close;

    @Option(
            names = "--zone",
            required = true,
            paramLabel = "ZONE",
            description = "The market's, such as Europe/Berlin.")
    private ZoneId zone;

    @Option(
            names = "--inbox",
            required = true,
            paramLabel = "DIR",
            description = "Where each day's lots arrive, as 2027-03-01.xml, .csv or .xlsx.")
    private Path inbox;

    @Option(names = "--out", required = true, paramLabel = "DIR", description = "Where results and audits go.")
    private Path out;

    @Option(names = "--list-from", paramLabel = "SPAN", description = "List so long before the close. Default: 4h.")
    private Optional<String> listFrom = Optional.empty();

    @Option(
            names = "--list-until",
            paramLabel = "SPAN",
            description = "List no later than this before it. Default: 30m.")
    private Optional<String> listUntil = Optional.empty();

    @Option(names = "--every", paramLabel = "SPAN", description = "For practice: a shorter day, such as 60s.")
    private String every = "24h";

    @Option(names = "--terms", paramLabel = "FILE", description = "As for 'exchange list', on days whose file is XML.")
    private Optional<Path> terms = Optional.empty();

    @Option(names = "--ties", paramLabel = "RULE", description = "As for 'exchange list'.")
    private Optional<Ties> ties = Optional.empty();

    @Option(names = "--collateral", paramLabel = "KIND", description = "As for 'exchange list'.")
    private Optional<Collateral> collateral = Optional.empty();

    @Option(names = "--disclosure", paramLabel = "KIND", description = "As for 'exchange list'.")
    private Optional<Disclosure> disclosure = Optional.empty();

    @Option(names = "--allow", paramLabel = "SLIP", split = ",", description = "As for 'exchange list'.")
    private Set<DeliverySlips.Kind> allowed = Set.of();

    @Option(
            names = "--eic",
            paramLabel = "EIC",
            description = "The exchange's code. With it, documents are written too.")
    private Optional<String> eic = Optional.empty();

    @Option(names = "--to", paramLabel = "EIC", description = "As for 'exchange documents'.")
    private Optional<String> receiver = Optional.empty();

    @Option(names = "--parties", paramLabel = "FILE", description = "As for 'exchange documents'.")
    private Optional<Path> register = Optional.empty();

    @Option(
            names = "--trust",
            paramLabel = "CHECKPOINT",
            description = "As for 'audit', to begin after earlier auctions.")
    private Optional<String> trusted = Optional.empty();

    @Option(
            names = "--metrics-port",
            paramLabel = "N",
            description = "The port on 127.0.0.1, or 0 for any. Default: 9460.")
    private int port = 9460;

    @Option(
            names = "--once",
            description = "Do what is due now, and print the metrics. Exits with 1 if anything is amiss.")
    private boolean once;

    /** A chain of audits is of one cluster. */
    @Override
    protected boolean followsHandovers() {
        return false;
    }

    @Override
    protected Exit run(Client client) throws IOException, InterruptedException {
        Rounds rounds = new Rounds(setup(), client, this::note);
        checkAtOnce();
        checkKey(client);
        if (once) {
            boolean isInOrder = rounds.once();
            if (!rounds.isOver()) {
                print(
                        rounds.metrics(),
                        text -> rounds.metrics().forEach((name, value) -> text.println(name + " " + value)));
                return isInOrder ? Exit.OK : Exit.FAILED;
            }
        } else {
            String address = untilTheEnd(new LoopbackServer()).listen(port, rounds::mount) + "metrics";
            print(Map.of("metrics", address), text -> text.println("The metrics: " + address));
            rounds.play();
        }
        throw new Failure(
                Exit.BAD_INPUT,
                "this cluster has handed over, and all its auctions are finished. Audit the handover, and give the new cluster file");
    }

    /** Otherwise a mistake would show only hours later, with nobody there. */
    private void checkAtOnce() {
        if (!Presence.isFolder(inbox)) {
            throw new IllegalArgumentException("the inbox " + inbox + " is not a folder");
        }
        if (Presence.exists(out) && !Presence.isFolder(out)) {
            throw new IllegalArgumentException(out + " is not a folder");
        }
        if (eic.isEmpty() && (receiver.isPresent() || register.isPresent())) {
            throw new IllegalArgumentException("--to and --parties need --eic");
        }
        if (trusted.filter(hex -> !hex.matches("\\p{XDigit}{64}")).isPresent()) {
            throw new IllegalArgumentException("--trust takes the 64 hex digits by which a report names a checkpoint");
        }
        Stream.concat(eic.stream(), receiver.stream()).forEach(Parties::eic);
        terms.ifPresent(CapacityDocument.TERMS::read);
        register.ifPresent(Parties.REGISTER::read);
    }

    private void checkKey(Client client) {
        VerifyingKey own = key().verifyingKey();
        try {
            ExchangeKeys keys = Futures.await(client.orders().keys(Optional.empty()));
            if (!keys.isRoot(List.of(own))
                    && keys.grant(own)
                            .filter(grant -> !grant.revoked() && grant.roles().contains(Role.MARKET))
                            .isEmpty()) {
                throw new IllegalArgumentException(keyFile() + " lacks the role market: see 'gavel exchange keys'");
            }
        } catch (ClusterException _) {
            // It must start in an outage too, to raise the alert.
        }
    }

    private Setup setup() {
        Duration day = CloseTime.span(every);
        Timetable timetable = new Timetable(
                from.atTime(close),
                zone,
                day,
                listFrom.map(CloseTime::span).orElse(Collections.min(List.of(LIST_FROM, day))),
                listUntil.map(CloseTime::span).orElse(Collections.min(List.of(LIST_UNTIL, day.dividedBy(4)))));
        return new Setup(
                timetable,
                new Keyboard(clusterFile(), keyFile()),
                inbox.toAbsolutePath(),
                out.toAbsolutePath(),
                terms,
                eic,
                words(Map.of(
                        "--ties", ties.stream(),
                        "--collateral", collateral.stream(),
                        "--disclosure", disclosure.stream(),
                        "--allow", allowed.stream())),
                words(Map.of("--eic", eic.stream(), "--to", receiver.stream(), "--parties", register.stream())),
                words(Map.of("--trust", trusted.stream())));
    }

    private static List<String> words(Map<String, Stream<?>> options) {
        return options.entrySet().stream()
                .flatMap(option -> option.getValue().map(value -> option.getKey() + "=" + value))
                .toList();
    }
}
