package gavel.cli.trade;

import gavel.protocol.market.Product;
import gavel.sheet.Texts;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads --quantity. */
final class Megawatts implements ITypeConverter<Integer> {
    @Override
    public Integer convert(String text) {
        if (!text.matches("0*[1-9][0-9]{0,6}") || Integer.parseInt(text) > Product.MAX_MW) {
            throw new TypeConversionException(
                    "a quantity is 1 to " + Product.MAX_MW + " whole MW, not " + Texts.quote(text));
        }
        return Integer.valueOf(text);
    }
}
