package gavel.oracle.time;

import java.io.IOException;
import java.io.InputStream;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeBuilder;
import java.lang.classfile.CodeElement;
import java.lang.classfile.Opcode;
import java.lang.classfile.instruction.InvokeInstruction;
import java.lang.constant.ClassDesc;
import java.lang.constant.MethodTypeDesc;
import java.lang.invoke.MethodType;
import java.lang.reflect.Method;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Loads the product's classes again, with their calls for time, threads and sockets sent to stand-ins. The product needs no hooks. */
public final class Rewriter extends ClassLoader {
    private static final ClassDesc FUTURE = describe(CompletableFuture.class);
    private static final ClassDesc EXECUTOR = describe(Executor.class);

    private record Call(ClassDesc owner, String name, MethodTypeDesc type) {}

    private final Predicate<String> isOwn;
    private final Map<Call, ClassDesc> standIns = new HashMap<>();
    private final ClassFile files = ClassFile.of(ClassFile.ClassHierarchyResolverOption.of(
            ClassHierarchyResolver.ofResourceParsing(getParent()).cached()));

    /** It loads again the classes whose names pass {@code isOwn}, and shares the rest with the caller. */
    public Rewriter(Predicate<String> isOwn, Class<?> moreStandIns) {
        super(Rewriter.class.getClassLoader());
        this.isOwn = isOwn;
        Stream.of(JdkStandIns.class, moreStandIns)
                .flatMap(type -> Stream.of(type.getMethods()))
                .filter(method -> method.isAnnotationPresent(Replaces.class))
                .forEach(method -> standIns.put(replacedBy(method), describe(method.getDeclaringClass())));
    }

    @Override
    protected synchronized Class<?> loadClass(String name, boolean resolve) throws ClassNotFoundException {
        if (!isOwn.test(name) || findLoadedClass(name) != null) {
            return super.loadClass(name, resolve);
        }
        try (InputStream in = getParent().getResourceAsStream(name.replace('.', '/') + ".class")) {
            if (in == null) {
                throw new ClassNotFoundException(name);
            }
            byte[] code = files.transformClass(
                    files.parse(in.readAllBytes()), ClassTransform.transformingMethodBodies(this::rewrite));
            return defineClass(name, code, 0, code.length);
        } catch (IOException e) {
            throw new ClassNotFoundException(name, e);
        }
    }

    private void rewrite(CodeBuilder code, CodeElement element) {
        if (!(element instanceof InvokeInstruction invoked)) {
            code.with(element);
            return;
        }
        ClassDesc owner = invoked.owner().asSymbol();
        String name = invoked.name().stringValue();
        MethodTypeDesc type = invoked.typeSymbol();
        boolean constructs = name.equals("<init>");
        Call call = constructs
                ? new Call(owner, "constructed", MethodTypeDesc.of(owner, owner))
                : new Call(
                        owner,
                        name,
                        invoked.opcode() == Opcode.INVOKESTATIC ? type : type.insertParameterTypes(0, owner));
        if (standIns.containsKey(call)) {
            if (constructs) {
                code.with(element);
            }
            code.invokestatic(standIns.get(call), call.name(), call.type());
        } else if (owner.equals(FUTURE)
                && name.endsWith("Async")
                && !type.parameterList().contains(EXECUTOR)) {
            code.invokestatic(
                            describe(Simulation.class),
                            "current",
                            MethodTypeDesc.of(describe(Simulation.Program.class)))
                    .invoke(
                            invoked.opcode(),
                            owner,
                            name,
                            type.insertParameterTypes(type.parameterCount(), EXECUTOR),
                            false);
        } else {
            code.with(element);
        }
    }

    private static Call replacedBy(Method standIn) {
        MethodType type = MethodType.methodType(standIn.getReturnType(), standIn.getParameterTypes());
        return new Call(
                describe(standIn.getAnnotation(Replaces.class).value()),
                standIn.getName(),
                type.describeConstable().orElseThrow());
    }

    private static ClassDesc describe(Class<?> type) {
        return type.describeConstable().orElseThrow();
    }
}
