package gavel.rehearsal.sim;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/**
 * Marks a class whose tests read no real clock, and run side by side. They would starve a real cluster, so the module's
 * pom.xml runs them after its other tests.
 */
@Target(ElementType.TYPE)
@Retention(RetentionPolicy.RUNTIME)
@Tag("all-cores")
@Execution(ExecutionMode.CONCURRENT)
@interface OnAllCores {}
