/** The validators' time, and this machine's clocks against it. */
package gavel.client.clock;
