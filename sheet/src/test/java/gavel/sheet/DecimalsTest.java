package gavel.sheet;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DecimalsTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            1234.5            | 1234.50
            1234,50           | 1234.50
            1.234,50 €        | 1234.50
            EUR 1,234.50      | 1234.50
            1\u202f234,5      | 1234.50
            1'234.50          | 1234.50
            1.234.567         | 1234567.00
            1 234             | 1234.00
            0,500             | 0.50
            1234.500          | 1234.50
            8.959999999999999 | 8.96
            8,960000000000001 | 8.96
            0.100000000000364 | 0.10
            ８．９６           | 8.96
            ,5                | 0.50
            1.2345E+03        | 1234.50
            90071992547409.92 | 90071992547409.92
            """)
    void reads(String text, String expected) {
        assertThat(Decimals.parse(text)).hasToString(expected);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            1.234             | ambiguous
            12,500            | ambiguous
            1.000             | ambiguous
            0.125             | whole number of cents
            1.234,567         | whole number of cents
            8.956666666666667 | whole number of cents
            8.9599999         | whole number of cents
            12.34.56          | not an amount
            1,23,456.00       | not an amount
            12 34             | not an amount
            1 234.567,00      | not an amount
            $5                | not an amount
            5²                | not an amount
            €                 | not an amount
            NaN               | not an amount
            -5                | negative
            (5,00)            | negative
            1.23457E+11       | lost digits
            1e-999            | whole number of cents
            90071992547409.93 | above the limit
            """)
    void refuses(String text, String why) {
        assertThatThrownBy(() -> Decimals.parse(text)).hasMessageContaining(why);
    }
}
