package gavel.cli.exchange;

import gavel.cli.ClusterAction;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.cli.TableOptions;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.client.exchange.Imports;
import gavel.crypto.sign.VerifyingKey;
import gavel.protocol.ledger.ExchangeKeys;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Refusal;
import gavel.protocol.ledger.Role;
import gavel.sheet.Report;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands about the exchange's own keys. */
final class KeyOrders {
    private KeyOrders() {}

    static String roles(List<Role> roles) {
        return roles.stream().map(Role::toString).collect(Collectors.joining(" "));
    }

    @Command(
            name = "keys",
            description = "Show who may sign for the exchange. It needs no key.",
            footer = "  gavel exchange keys")
    static final class Keys extends ClusterAction {
        private record Line(String name, String roles, String state, VerifyingKey key) {}

        @Mixin
        private TableOptions table;

        @Override
        protected Exit run(Client client) {
            ExchangeKeys keys = Futures.await(client.orders().keys(Optional.of(doubt())));
            requireCurrent(Futures.await(client.reader().despite(doubt()).successor()));
            List<Line> lines = new ArrayList<>();
            keys.root().keys().forEach(key -> lines.add(new Line("", "root", "working", key)));
            keys.grants()
                    .forEach(it -> lines.add(
                            new Line(it.name(), roles(it.roles()), it.revoked() ? "revoked" : "working", it.key())));
            keys.formerRoots().stream()
                    .filter(key ->
                            !keys.root().keys().contains(key) && keys.grant(key).isEmpty())
                    .forEachOrdered(key -> lines.add(new Line("", "root", "replaced", key)));
            table.print(
                    this,
                    keys,
                    new Report<Line>()
                            .column("name", Line::name)
                            .column("roles", Line::roles)
                            .column("state", Line::state)
                            .column("key", Line::key),
                    lines,
                    "The root needs %d of its %d keys. %s."
                            .formatted(
                                    keys.root().threshold(), keys.root().keys().size(), needs(keys.twoSignatures())));
            return Exit.OK;
        }
    }

    @Command(
            name = "grant-key",
            description =
                    "For the root: let a key give the orders of some roles. Every granted key can read what is settled.",
            footer =
                    "  gavel exchange grant-key billing 3b6a27bcceb6a42d62a3a8d02a6f0d73653215771de243a63ac048a18b59da29 --role read")
    static final class Grant extends UrgentAction {
        @Parameters(
                index = "0",
                paramLabel = "NAME",
                description = "Your name for it, which is public and is never used again.")
        private String name;

        @Parameters(
                index = "1",
                paramLabel = "KEY",
                description = "The public key, which 'gavel exchange create-key' printed.")
        private String granted;

        @Option(
                names = "--role",
                required = true,
                split = ",",
                paramLabel = "ROLE",
                description = "market, accounts, money or read.")
        private List<Role> roles;

        @Mixin
        private DraftOption draft;

        @Override
        Exit give(Client client) {
            return grant(
                    draft.giving(this, client),
                    new Instruction.GrantKey(
                            name,
                            Imports.key(granted),
                            roles.stream().distinct().sorted().toList()));
        }
    }

    static Exit grant(Giving giving, Instruction.GrantKey grant) {
        String name = grant.name();
        return giving.order(grant, changed -> {
            if (!changed && isRevoked(giving, name)) {
                throw new Failure(Exit.FAILED, name + " has been revoked since it was granted");
            }
            return giving.command()
                    .report(
                            changed,
                            "Granted %s: %s.".formatted(name, roles(grant.roles())),
                            name + " was granted already.");
        });
    }

    @Command(
            name = "revoke-key",
            description = {
                "End a granted key for good, with its passes and its orders that are not yet logged.",
                "The root can sign this, and so can the key itself."
            },
            footer = "  gavel exchange revoke-key billing --key billing.key")
    static final class Revoke extends UrgentAction {
        @Parameters(paramLabel = "NAME", description = "As 'gavel exchange keys' shows it.")
        private String name;

        @Mixin
        private DraftOption draft;

        @Override
        Exit give(Client client) {
            Giving giving = draft.giving(this, client);
            if (draft.isGiven() && granted(giving, name).isEmpty()) {
                throw new IllegalArgumentException(name + ": " + Refusal.UNKNOWN_KEY.explanation());
            }
            return revoke(giving, new Instruction.RevokeKey(name));
        }
    }

    static Exit revoke(Giving giving, Instruction.RevokeKey revoke) {
        String name = revoke.name();
        return giving.urgently(
                revoke,
                () -> giving.exchange().revokeKey(name),
                holders -> "no quorum has logged the order yet. "
                        + UrgentAction.prospects(
                                giving.client().cluster(),
                                holders,
                                "the key will be revoked ahead of its orders, but for any that the validators have voted for already",
                                "Its orders may be logged first"),
                outcome -> {
                    // A key that has ended itself cannot sign the repeat.
                    boolean repeated = outcome.isRefused(Refusal.NOT_PERMITTED) && isRevoked(giving, name);
                    return giving.command()
                            .report(
                                    !repeated && ExchangeAction.changed(outcome),
                                    name + " is revoked. The orders that it had logged by now stand.",
                                    name + " was revoked already.");
                });
    }

    private static boolean isRevoked(Giving giving, String name) {
        return granted(giving, name).filter(ExchangeKeys.Grant::revoked).isPresent();
    }

    private static Optional<ExchangeKeys.Grant> granted(Giving giving, String name) {
        return Futures.await(giving.client().orders().keys(Optional.empty())).named(name);
    }

    @Command(
            name = "set-root",
            description = {
                "Replace the root, which can give every order, by some of several keys.",
                "The present root signs the draft, and so does each key that is new to it."
            },
            footer = "  gavel exchange set-root KEY1 KEY2 KEY3 --threshold 2 --draft root.order")
    static final class SetRoot extends UrgentAction {
        @Parameters(paramLabel = "KEY", arity = "1..*", description = "Its public keys.")
        private List<String> keys;

        @Option(
                names = "--threshold",
                required = true,
                paramLabel = "K",
                description = "How many of them must sign an order.")
        private int threshold;

        @Mixin
        private DraftOption draft;

        @Override
        Exit give(Client client) {
            ExchangeKeys.Root root = new ExchangeKeys.Root(
                    threshold, keys.stream().map(Imports::key).toList());
            if (!draft.isGiven()) {
                throw new IllegalArgumentException("give --draft FILE, since the new keys must sign too");
            }
            return setRoot(draft.giving(this, client), new Instruction.SetRoot(root));
        }
    }

    static Exit setRoot(Giving giving, Instruction.SetRoot order) {
        String root = "The root needs %d of these %d keys"
                .formatted(order.root().threshold(), order.root().keys().size());
        return giving.order(order, root + " from now on.", root + ", as before.");
    }

    @Command(
            name = "two-signatures",
            description =
                    "For the root: say whether a credit, a payout, a curtailment or a trader's new key needs two keys with its role.",
            footer = "  gavel exchange two-signatures on")
    static final class TwoSignatures extends UrgentAction {
        enum Need {
            ON,
            OFF
        }

        @Parameters(paramLabel = "on|off", description = "It is off in a new cluster.")
        private Need need;

        @Mixin
        private DraftOption draft;

        @Override
        Exit give(Client client) {
            return twoSignatures(draft.giving(this, client), new Instruction.TwoSignatures(need == Need.ON));
        }
    }

    static Exit twoSignatures(Giving giving, Instruction.TwoSignatures order) {
        return giving.order(order, needs(order.needed()) + " from now on.", needs(order.needed()) + ", as before.");
    }

    static String needs(boolean twoSignatures) {
        return "A credit, a payout, a curtailment or a trader's new key needs "
                + (twoSignatures ? "two signatures" : "one signature");
    }
}
