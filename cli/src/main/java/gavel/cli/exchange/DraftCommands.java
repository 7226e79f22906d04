package gavel.cli.exchange;

import gavel.cli.Action;
import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Client;
import gavel.client.Futures;
import gavel.protocol.Cluster;
import gavel.protocol.file.KeyFile;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** What takes a drafted order from its file to the log. */
final class DraftCommands {
    private DraftCommands() {}

    private static Draft read(Path file) {
        Draft draft = DraftOption.FORMAT.read(file);
        if (!draft.verify()) {
            throw new IllegalArgumentException(file + " has been changed since it was signed: draft the order anew");
        }
        if (draft.proof().isPresent() && !draft.isProved()) {
            throw new IllegalArgumentException(
                    file + " has been changed since it was drafted, and might not lapse: draft the order anew");
        }
        var _ = DraftText.of(draft);
        return draft;
    }

    @Command(
            name = "show",
            description = "Show what a draft orders, and who has signed it. It needs no network.",
            footer = "  gavel exchange show payouts.order")
    static final class Show extends Action {
        @Parameters(paramLabel = "FILE", description = "What --draft wrote.")
        private Path file;

        @Override
        protected Exit run() {
            Draft draft = read(file);
            print(draft, out -> out.print(DraftText.of(draft)));
            return Exit.OK;
        }
    }

    @Command(
            name = "sign",
            description = "Add a key's signature to a draft. It needs no network. Read the draft with 'show' first.",
            footer = "  gavel exchange sign payouts.order --key anna.key")
    static final class Sign extends Action {
        @Parameters(paramLabel = "FILE", description = "What --draft wrote.")
        private Path file;

        @Option(names = "--key", required = true, paramLabel = "FILE", description = "The key to sign with.")
        private Path key;

        @Override
        protected Exit run() {
            Draft draft = read(file);
            if (!draft.isProved()) {
                throw new IllegalArgumentException(
                        file
                                + " has no proof that it will lapse, as drafts from before 7.0.0 have none. 'gavel exchange send' adds one");
            }
            Draft signed = draft.signedBy(KeyFile.read(key));
            DraftOption.FORMAT.write(file, signed);
            print(signed, out -> out.print(DraftText.of(signed)));
            return Exit.OK;
        }
    }

    @Command(
            name = "send",
            description = {
                "Give a signed draft to the validators, with the checks and the answer of the command that drafted it. It cannot act twice.",
                "It signs nothing with --key, and needs one only to read what a payout, a revocation or a curtailment has done."
            },
            footer = "  gavel exchange send payouts.order")
    static final class Send extends UrgentAction {
        @Parameters(
                paramLabel = "FILE",
                arity = "1..*",
                description = "The draft, or copies of it that were signed apart.")
        private List<Path> files;

        @Mixin
        private HandOverCommand.NextKey nextKey;

        @Override
        protected boolean followsHandovers() {
            return !(read(files.getFirst()).content() instanceof Order.After(long _, Instruction.HandOver _));
        }

        @Override
        Exit give(Client client) {
            Draft draft = joined(client.cluster());
            if (draft.approvals().isEmpty()) {
                prove(client, draft);
                throw new IllegalArgumentException("nobody has signed it: see 'gavel exchange sign'");
            }
            Giving giving = new Giving(this, client, Optional.empty(), Optional.of(draft));
            Instruction instruction = draft.order().instruction();
            try {
                return instruction instanceof Instruction.HandOver(var roster, var key)
                        ? HandOverCommand.handOver(giving, new Cluster(roster, key), nextKey)
                        : giving.give(instruction);
            } catch (Failure e) {
                if (e.exit() == Exit.FAILED) {
                    prove(client, draft);
                }
                throw e;
            }
        }

        /** Lets further keys sign a draft of an earlier release. */
        private void prove(Client client, Draft draft) {
            if (draft.proof().isEmpty()) {
                Optional.of(draft.provedBy(Futures.await(client.orders().heightProof())))
                        .filter(Draft::isProved)
                        .ifPresent(proved -> DraftOption.FORMAT.write(files.getFirst(), proved));
            }
        }

        private Draft joined(Cluster cluster) {
            Draft all = read(files.getFirst());
            for (Path file : files.subList(1, files.size())) {
                Draft copy = read(file);
                if (!copy.cluster().equals(all.cluster())
                        || copy.issuedNs() != all.issuedNs()
                        || !all.with(copy.approvals()).verify()) {
                    throw new IllegalArgumentException(
                            file + " is not a copy of " + files.getFirst() + ": send one order at a time");
                }
                all = all.with(copy.approvals());
            }
            if (!all.cluster().equals(cluster.id())) {
                throw new IllegalArgumentException(
                        "it was drafted for cluster %s, and this is cluster %s".formatted(all.cluster(), cluster.id()));
            }
            return all;
        }
    }
}
