/** The validator as deterministic state machines. */
package gavel.core;
