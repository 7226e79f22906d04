package gavel.protocol.tally;

import gavel.protocol.Money;
import gavel.wire.Bytes;
import gavel.wire.Varints;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * What each of one shard's accounts pays for all its megawatts. A lot that is sold whole is charged from the result.
 *
 * @param packed {@link Varints}: for each account in turn, how far its number is above the one before, and its cents
 */
public record Charges(Bytes packed) {
    public static Charges of(SortedMap<Integer, Money> byAccount) {
        LongStream.Builder numbers = LongStream.builder();
        int last = 0;
        for (var charge : byAccount.entrySet()) {
            numbers.add(charge.getKey() - last).add(charge.getValue().cents());
            last = charge.getKey();
        }
        return new Charges(new Bytes(Varints.pack(numbers.build().toArray())));
    }

    /** By the account's number in the order enrolled. */
    public SortedMap<Integer, Money> byAccount() {
        long[] numbers = Varints.unpack(packed.array());
        SortedMap<Integer, Money> charges = new TreeMap<>();
        int account = 0;
        for (int at = 0; at + 1 < numbers.length; at += 2) {
            account += (int) numbers[at];
            charges.put(account, new Money(numbers[at + 1]));
        }
        return charges;
    }
}
