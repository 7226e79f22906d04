package gavel.cli.exchange;

import gavel.cli.Exit;
import gavel.cli.Failure;
import gavel.client.Client;
import gavel.client.Doubt;
import gavel.client.Exchange;
import gavel.client.Futures;
import gavel.client.UrgentOrder;
import gavel.protocol.api.Replies;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.Outcome;
import gavel.protocol.ledger.Refusal;
import gavel.wire.Wire;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The one path of every order that can be drafted. Each kind has one method with its checks and its answer, which runs alike for the
 * direct command, for {@code --draft} and for {@code send}.
 *
 * @param draftFile where {@code --draft} puts the order, in place of giving it
 * @param signed what {@code send} gives, in place of signing it with the command's key
 */
record Giving(UrgentAction command, Client client, Optional<Path> draftFile, Optional<Draft> signed) {
    /** An urgent order must not wait long for a quorum's word on an earlier attempt. */
    private static final int URGENT_PATIENCE_S = 2;

    /** These never reach the log, and the same draft passes once it has the signatures. */
    private static final Set<Refusal> LACKS_SIGNATURES = Set.of(
            Refusal.BAD_SIGNATURE,
            Refusal.NOT_PERMITTED,
            Refusal.TOO_FEW_OF_THE_ROOT,
            Refusal.SECOND_SIGNATURE,
            Refusal.NEW_ROOT_UNPROVED);

    Exit give(Instruction instruction) {
        return switch (instruction) {
            case Instruction.Credit it -> AccountOrders.credit(this, it);
            case Instruction.PayOut it -> AccountOrders.payOut(this, it);
            case Instruction.Curtail it -> CapacityOrders.curtail(this, it.auction(), it.lots());
            case Instruction.ChangeKey it -> BarOrders.changeKey(this, it);
            case Instruction.Revoke it -> BarOrders.revoke(this, it);
            case Instruction.GrantKey it -> KeyOrders.grant(this, it);
            case Instruction.RevokeKey it -> KeyOrders.revoke(this, it);
            case Instruction.SetRoot it -> KeyOrders.setRoot(this, it);
            case Instruction.TwoSignatures it -> KeyOrders.twoSignatures(this, it);
            case Instruction.Place it -> PlacementOrders.place(this, it.placement());
            default -> throw DraftText.unknownKind();
        };
    }

    Exchange exchange() {
        return command.exchange(client);
    }

    /** Prints {@code done}, or {@code repeated} if it changed nothing. */
    Exit order(Instruction instruction, String done, String repeated) {
        return order(instruction, changed -> command.report(changed, done, repeated));
    }

    /** @param answer is told whether this attempt changed anything. A refusal ends the command first */
    Exit order(Instruction instruction, Function<Boolean, Exit> answer) {
        if (draftFile.isPresent()) {
            return draft(client.orders().draft(instruction));
        }
        if (signed.isEmpty()) {
            return answer.apply(command.logged(() -> exchange().order(instruction)));
        }
        Order order = order(instruction);
        boolean[] decidedBefore = new boolean[1];
        Outcome outcome = command.outcome(() -> Futures.then(client.orders().standing(order), before -> {
            decidedBefore[0] = before.decided();
            return client.orders().send(order);
        }));
        return answer.apply(ExchangeAction.changed(asOfNow(order, outcome, decidedBefore[0])));
    }

    /**
     * The same for an urgent order.
     *
     * @param direct signs and gives it
     * @param standing says where it stands if the log does not decide
     * @param answer is given a refusal too
     */
    Exit urgently(
            Instruction instruction,
            Supplier<UrgentOrder> direct,
            Function<UrgentOrder.Holders, String> standing,
            Function<Outcome, Exit> answer) {
        if (draftFile.isPresent()) {
            return draft(client.orders().draft(instruction));
        }
        if (signed.isEmpty()) {
            return answer.apply(command.decided(client.cluster(), direct.get(), standing));
        }
        Order order = order(instruction);
        boolean decidedBefore = Futures.map(client.orders().standing(order), Replies.Standing::decided)
                .orTimeout(URGENT_PATIENCE_S, TimeUnit.SECONDS)
                .exceptionally(_ -> false)
                .join();
        Outcome outcome = command.decided(client.cluster(), client.orders().sendUrgently(order), standing);
        return answer.apply(asOfNow(order, outcome, decidedBefore));
    }

    Exit draft(CompletableFuture<Draft> drafted) {
        // A draft names its cluster, and one that has handed over would refuse it after all had signed.
        command.requirePresent(client.reader().despite(new Doubt()));
        Path file = draftFile.orElseThrow();
        DraftOption.write(file, Futures.await(drafted));
        return command.report(
                false,
                "",
                "Nothing is ordered yet. Have %s signed with 'gavel exchange sign', and then give it to 'gavel exchange send'."
                        .formatted(file));
    }

    /** Says what can be done about a draft that was refused. */
    void advise(Outcome outcome) {
        if (signed.isEmpty() || !(outcome instanceof Outcome.Refused(Refusal why, String _))) {
            return;
        }
        if (why == Refusal.TOO_OLD) {
            command.tell(
                    "A draft lapses once another order about the same thing is logged. If it is still meant, draft it anew.");
        } else if (!LACKS_SIGNATURES.contains(why)) {
            command.tell("A refused draft stays refused. Once the cause has gone, draft it anew.");
        }
    }

    private Order order(Instruction now) {
        Order order = signed.orElseThrow().order();
        if (!Arrays.equals(Wire.encode(Instruction.class, now), Wire.encode(Instruction.class, order.instruction()))) {
            throw new Failure(
                    Exit.FAILED, "nothing was sent: the draft is not what its command would order now. Draft it anew");
        }
        return order;
    }

    /** The ledger answers the same bytes with their first outcome for ever, whatever has happened since. */
    private Outcome asOfNow(Order order, Outcome first, boolean decidedBefore) {
        advise(first);
        if (first instanceof Outcome.Refused || first instanceof Outcome.Crossed) {
            return first;
        }
        if (Futures.await(client.orders().standing(order)).superseded()) {
            throw new Failure(
                    Exit.FAILED,
                    "the draft was logged, but so was a later order about the same thing. If it is still meant, draft it anew");
        }
        command.requirePresent(client.reader());
        if (!decidedBefore) {
            return first;
        }
        return first instanceof Outcome.Barred barred
                ? new Outcome.Barred(true, barred.reached(), barred.missed())
                : new Outcome.Repeated();
    }
}
