package gavel.oracle.history;

/** A price in euros, with a quantity if the lot is sold by the megawatt. It is written 30 or 30x70. */
public record Ask(int price, int megawatts) {
    public static final Ask NONE = new Ask(0, 0);

    static Ask parse(String text) {
        String[] parts = (text + "x0").split("x", -1);
        return new Ask(Integer.parseInt(parts[0]), Integer.parseInt(parts[1]));
    }

    public boolean isPresent() {
        return price > 0;
    }

    @Override
    public String toString() {
        return price + (megawatts == 0 ? "" : "x" + megawatts);
    }
}
