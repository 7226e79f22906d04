package gavel.crypto.field;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.Attributes;
import java.lang.classfile.ClassFile;
import java.lang.classfile.MethodModel;
import java.lang.classfile.attribute.CodeAttribute;
import java.lang.classfile.instruction.InvokeInstruction;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The rules in {@link Warmer}'s comment. Breaking one gives right answers, but can be hundreds of times slower. */
class VectorShapeTest {
    private static final int C2_INLINING_LIMIT_BYTES = 325;

    @ParameterizedTest
    @ValueSource(strings = {"WideProducts.class", "WideSums.class", "NarrowProducts.class", "NarrowSums.class", "VectorSha256.class"})
    void eachRoutineIsCompiledOnItsOwn(String file) throws IOException {
        List<MethodModel> routines;
        try (InputStream in = Warmer.class.getResourceAsStream(file)) {
            routines = ClassFile.of().parse(in.readAllBytes()).methods().stream()
                    .filter(method -> !method.methodName().stringValue().startsWith("<"))
                    .toList();
        }
        assertThat(routines).isNotEmpty().allSatisfy(routine -> {
            CodeAttribute code = routine.findAttribute(Attributes.code()).orElseThrow();
            assertThat(code.codeLength()).isGreaterThan(C2_INLINING_LIMIT_BYTES);
            assertThat(code.elementList())
                    .filteredOn(InvokeInstruction.class::isInstance)
                    .allSatisfy(call -> assertThat(
                                    ((InvokeInstruction) call).owner().asInternalName())
                            .startsWith("jdk/incubator/vector/"));
        });
    }

    @Test
    void onceWarmBatchesUseVectorsAndSingleOperationsDoNot() {
        FieldKind.awaitVectors();
        assertThat(Fields.fastest().forCount(100)).isInstanceOfAny(WideField.class, NarrowField.class);
        assertThat(Fields.fastest().forCount(1)).isSameAs(LongField.INSTANCE);
    }
}
