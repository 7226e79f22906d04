package gavel.hostile;

import gavel.crypto.sign.Signature;
import gavel.crypto.sign.SigningKey;
import gavel.protocol.Money;
import gavel.protocol.api.AccountProof;
import gavel.protocol.api.EntryQuestion;
import gavel.protocol.api.Limits;
import gavel.protocol.bid.Entries;
import gavel.protocol.lane.LaneId;
import gavel.protocol.ledger.Draft;
import gavel.protocol.ledger.Instruction;
import gavel.protocol.ledger.Order;
import gavel.protocol.ledger.RawOrders;
import gavel.protocol.market.Capacity;
import gavel.protocol.roll.Cursor;
import gavel.protocol.roll.EntryChain;
import gavel.protocol.roll.RollQuestion;
import gavel.wire.Digest;
import gavel.wire.Wire;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** Makes the body of one posted request. */
record Bodies(Target target, Dice dice, Target.Sale sale) {
    /** All that have only their first two bytes set, and pass the check of form. */
    private static final List<byte[]> BLANK_ENTRIES = IntStream.range(0, 1 << 16)
            .mapToObj(start ->
                    ByteBuffer.allocate(Short.BYTES).putShort((short) start).array())
            .map(start -> Arrays.copyOf(start, Entries.sizeIn(start)))
            .filter(Bodies::isWellFormed)
            .toList();

    byte[] of(String operation) {
        byte[] body = switch (operation) {
            case "submit" -> entries();
            case "receipts", "fates" -> repeat(dice.around(Limits.SLOTS), i -> slot(i).bytes());
            case "roll", "watch" -> Wire.encode(rollQuestion());
            case "unwatch" -> nonce().bytes();
            case "ownEntries" -> Wire.encode(entryQuestion());
            case "proveAccount" ->
                Wire.encode(AccountProof.sign(
                        target.cluster, Target.VICTIM, new AccountProof.Challenge(nonce()), Target.MALLORY, key()));
            case "order", "holdCancellation" -> dice.chance(0.3) ? signedJunk() : Wire.encode(order());
            default -> throw new AssertionError("there is no generator for the body of " + operation);
        };
        return dice.chance(0.25) ? dice.spoil(body) : body;
    }

    /** Any keys have signed it, and one of their signatures may be false. Even the root's spare the honest account and its auction. */
    Order order() {
        Digest auction = dice.nextBoolean() ? target.sales.getLast().id() : nonce();
        Instruction instruction = dice.pick(List.of(
                new Instruction.Suspend(Target.PAWN, dice.nextBoolean()),
                new Instruction.Revoke(Target.PAWN, SigningKey.generate(dice).verifyingKey()),
                new Instruction.Cancel(nonce(), "none"),
                new Instruction.WithdrawLots(auction, List.of(dice.around(100))),
                new Instruction.Amend(auction, List.of(new Capacity.Level(dice.around(100), 50))),
                new Instruction.RevokeKey("nobody"),
                new Instruction.Credit(
                        "r" + dice.nextInt(1_000), List.of(new Instruction.Transfer(Target.PAWN, new Money(1))))));
        Order.Content content = dice.chance(0.9)
                ? new Order.After(target.height() + dice.pick(List.of(0, 0, 1_000)), instruction)
                : instruction;
        long issuedNs = dice.chance(0.9) ? Target.nowNs() : dice.oddLong();
        if (dice.chance(0.1)) {
            return Order.sign(target.cluster, dice.pick(target.keys), issuedNs, content);
        }
        Draft draft = new Draft(target.cluster.id(), issuedNs, content, List.of());
        for (int signers = 1 + dice.nextInt(3); signers > 0; signers--) {
            draft = draft.signedBy(dice.pick(target.keys));
        }
        List<Draft.Approval> approvals = new ArrayList<>(draft.approvals());
        if (dice.chance(0.8)) {
            int forged = dice.nextInt(approvals.size());
            byte[] signature = dice.pick(List.of(
                    new byte[Signature.SIZE],
                    dice.bytes(Signature.SIZE),
                    approvals.getFirst().signature().bytes()));
            approvals.set(forged, new Draft.Approval(approvals.get(forged).key(), Signature.fromBytes(signature)));
        }
        return new Draft(draft.cluster(), issuedNs, content, approvals).order();
    }

    /** A key with no right to give orders has signed a content that is spoilt, or whose one list is far too long. */
    private byte[] signedJunk() {
        IntFunction<Instruction> withItems = dice.pick(List.<IntFunction<Instruction>>of(
                count -> new Instruction.Recall(List.of("a", "b").subList(0, count)),
                count -> new Instruction.WithdrawLots(
                        sale.id(), List.of(1_000, 1_001).subList(0, count))));
        byte[] one = Wire.encode(Order.Content.class, new Order.After(target.height(), withItems.apply(1)));
        int itemBytes = Wire.encode(Order.Content.class, new Order.After(0, withItems.apply(2))).length - one.length;
        int count = dice.pick(List.of(1, 1, 1, 50_000, (Limits.ORDER_BYTES - 1_000) / itemBytes));
        ByteBuffer content = ByteBuffer.allocate(one.length + (count - 1) * itemBytes)
                .put(one, 0, one.length - itemBytes - Integer.BYTES)
                .putInt(count);
        while (content.hasRemaining()) {
            content.put(one, one.length - itemBytes, itemBytes);
        }
        SigningKey key = dice.pick(target.keys.subList(1, target.keys.size()));
        return RawOrders.sign(
                target.cluster, key, Target.nowNs(), count == 1 ? dice.spoil(content.array()) : content.array());
    }

    /** Sealed ones, or else blank ones of any layout. */
    private byte[] entries() {
        int count = dice.around(Limits.ENTRIES);
        if (dice.chance(0.6)) {
            int first = dice.nextInt(sale.entries().count());
            return repeat(
                    count,
                    i -> sale.entries()
                            .only((first + i) % sale.entries().count())
                            .bytes());
        }
        byte[] blank = dice.pick(BLANK_ENTRIES);
        return repeat(count, _ -> blank);
    }

    private static boolean isWellFormed(byte[] entry) {
        try {
            return new Entries(entry).count() == 1;
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    private RollQuestion rollQuestion() {
        int chains = dice.pick(List.of(0, 0, 0, 1, 512));
        List<Cursor> known = target.sales.stream()
                .map(it -> new Cursor(
                        it.id(),
                        IntStream.range(0, chains)
                                .mapToObj(i -> new EntryChain(
                                        0, new LaneId(1 + i % 4, 1 + i / 4), dice.around(10_000), nonce()))
                                .toList()))
                .toList();
        int most = dice.pick(List.of(0, 1, Limits.OWN_ENTRIES, Limits.EXTRACT_ENTRIES));
        return dice.chance(0.2)
                ? RollQuestion.anonymous(nonce())
                : RollQuestion.sign(target.cluster, Target.VICTIM, nonce(), key(), known, most);
    }

    private EntryQuestion entryQuestion() {
        byte[] known = dice.bytes(Long.BYTES * dice.around(dice.chance(0.1) ? Limits.KNOWN_PREFIXES : 100));
        byte[] groups = dice.bytes(dice.nextInt(8));
        return EntryQuestion.sign(
                target.cluster,
                sale.id(),
                key(),
                new EntryQuestion.Body(
                        Target.VICTIM, dice.chance(0.1), dice.nextBoolean(), dice.nextLong(), groups, known));
    }

    private Digest slot(int index) {
        return index < sale.entries().count() ? sale.entries().slot(sale.id(), 0, index) : nonce();
    }

    private SigningKey key() {
        return dice.chance(0.8) ? target.mallory : dice.pick(target.keys);
    }

    private Digest nonce() {
        return Digest.fromBytes(dice.bytes(Digest.SIZE));
    }

    private static byte[] repeat(int count, IntFunction<byte[]> part) {
        ByteArrayOutputStream all = new ByteArrayOutputStream();
        IntStream.range(0, count).mapToObj(part).forEach(all::writeBytes);
        return all.toByteArray();
    }
}
