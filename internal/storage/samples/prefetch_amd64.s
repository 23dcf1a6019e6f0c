#include "textflag.h"

// func prefetchLines(addresses []uintptr)
TEXT ·prefetchLines(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX

line:
	DECQ       CX
	JMI        done
	MOVQ       (SI), AX
	PREFETCHT0 (AX)
	ADDQ       $8, SI
	JMP        line

done:
	RET

// func loadLines(addresses []uintptr)
TEXT ·loadLines(SB), NOSPLIT, $0-24
	MOVQ addresses_base+0(FP), SI
	MOVQ addresses_len+8(FP), CX

line:
	DECQ    CX
	JMI     done
	MOVQ    (SI), AX
	MOVBLZX (AX), AX
	ADDQ    $8, SI
	JMP     line

done:
	RET
