package gavel.client.policy;

/** Some of the validators, of which there are at most 31, by number. */
record ValidatorSet(int bits) {
    static final ValidatorSet NONE = new ValidatorSet(0);

    boolean has(int validator) {
        return (bits >>> validator & 1) != 0;
    }

    int size() {
        return Integer.bitCount(bits);
    }

    ValidatorSet with(int validator) {
        return new ValidatorSet(bits | 1 << validator);
    }
}
