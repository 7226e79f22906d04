package gavel.protocol;

import java.math.BigDecimal;

/** A whole number of cents from 0 to 2^53. Arithmetic that leaves this range throws. */
public record Money(long cents) implements Comparable<Money> {
    public static final long MAX_CENTS = 1L << 53;
    public static final Money ZERO = new Money(0);
    public static final Money MAX = new Money(MAX_CENTS);

    public Money {
        if (!inRange(cents)) {
            throw new IllegalArgumentException("money is from 0 to 2^53 cents, not " + cents);
        }
    }

    public static boolean inRange(long cents) {
        return cents >= 0 && cents <= MAX_CENTS;
    }

    public Money plus(Money other) {
        return new Money(cents + other.cents);
    }

    public Money minus(Money other) {
        return new Money(cents - other.cents);
    }

    @Override
    public int compareTo(Money other) {
        return Long.compare(cents, other.cents);
    }

    /** As people read it: 1234.50. */
    @Override
    public String toString() {
        return BigDecimal.valueOf(cents, 2).toPlainString();
    }
}
