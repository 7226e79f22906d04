/** The HTTPS API's routes. They parse on the event loops, and take as little as they can of the core's thread. */
package gavel.node.api;
