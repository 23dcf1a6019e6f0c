#include "go_asm.h"
#include "textflag.h"
#include "labels_amd64.h"

// See scanRowsPlainly. As in kernels_amd64.s, no load passes a field's end, and only the registers from Z16 on are used.

// The first three bytes of a sample, below the length of its field.
#define USUAL (const_usualBytes<<24|const_sampleValue<<16|(const_usualBytes-2)<<8|const_seriesSample)
#define ZERO (const_zeroBytes<<24|const_sampleTimestamp<<16|(const_zeroBytes-2)<<8|const_seriesSample)

// FETCH brings a series' worth of memory into the cache, some series ahead. Neither the message nor the room for keys is there.
#define FETCH(at) \
	PREFETCHT0 1024(at); \
	PREFETCHT0 1088(at); \
	PREFETCHT0 1152(at); \
	PREFETCHT0 1216(at)

// func scanRowsAVX512(c *labelCache, orders *labelOrders, scan *rowScan)
// Throughout, R8 is c, R9 its labels, and R15 scan.
TEXT ·scanRowsAVX512(SB), NOSPLIT, $16-24
	MOVQ c+0(FP), R8
	MOVQ labelCache_labels(R8), R9
	MOVQ scan+16(FP), R15
	MOVQ $0, rowScan_lacking(R15)
	MOVQ rowScan_at(R15), SI

series: // SI is scan.at
	CMPQ    rowScan_count(R15), $const_RowsAtOnce
	JEQ     done
	MOVQ    (rowScan_message+8)(R15), R10
	SUBQ    SI, R10                       // bytes left
	CMPQ    R10, $4
	JLT     done
	ADDQ    rowScan_message(R15), SI
	FETCH(SI)
	CMPB    (SI), $const_v1Series
	JNE     done
	MOVWLZX 1(SI), AX
	MOVBLZX AX, CX
	SHRL    $7, CX                        // 1 if the length takes two bytes
	MOVL    $0xff7f, DX
	PEXTL   DX, AX, AX
	LEAL    7(CX*8), DX
	BZHIL   DX, AX, AX                    // the length
	CMPL    AX, $(1<<14)
	JAE     done
	LEAQ    2(CX)(AX*1), DX
	CMPQ    DX, R10
	JGT     done
	MOVQ    rowScan_keyBytes(R15), DI
	ADDQ    (rowScan_hidden+8)(R15), DI
	LEAQ    const_pairSlack(DI)(AX*1), DI
	CMPQ    DI, (rowScan_keys+8)(R15)
	JGT     done
	CMPL    AX, $const_zeroBytes
	JLE     done
	LEAQ    -const_zeroBytes(SI)(DX*1), R10 // where the labels end at the latest
	LEAQ    2(SI)(CX*1), SI
	CMPB    (SI), $const_v1Label
	JNE     done
	MOVQ    $const_firstFactor, R11
	MOVQ    $const_secondFactor, R12
	MOVQ    $-1, R13
	XORL    R14, R14                        // labels found

field: // from SI to DI
	MOVBQZX 1(SI), CX
	LEAQ    2(SI)(CX*1), DI
	ADDQ    $2, CX
	CMPQ    DI, R10
	JA      done

	SLOT(-8(DI))
	IMUL3Q  $label__size, AX, BX
	CMPQ    CX, (label_field+8)(R9)(BX*1)
	JNE     lacking
	MOVQ    label_field(R9)(BX*1), BX
	CMPQ    CX, $64
	JGT     longField

start: // compares the first CX bytes
	BZHIQ      CX, R13, DX
	KMOVQ      DX, K1
	VMOVDQU8.Z (SI), K1, Z16
	VPCMPB     $4, (BX), Z16, K1, K2
	KORTESTQ   K2, K2
	JNZ        lacking
	MOVW       AX, labelCache_series(R8)(R14*2)
	INCQ       R14
	MOVQ       DI, SI
	CMPB       (SI), $const_v1Label
	JNE        sample
	CMPQ       R14, $const_mostOrdered
	JLT        field
	RET

longField:
	SUBQ     $64, CX
	VMOVDQU8 (SI)(CX*1), Z16
	VPCMPB   $4, (BX)(CX*1), Z16, K2
	KORTESTQ K2, K2
	JNZ      lacking
	CMPQ     CX, $64
	JGT      longField
	JMP      start

lacking:
	SUBQ rowScan_message(R15), SI
	MOVQ SI, rowScan_lacking(R15)

done:
	RET

sample: // No branch depends on whether it has a value.
	ADDQ    $const_zeroBytes, R10
	MOVQ    R10, DX
	SUBQ    SI, DX
	SHLQ    $24, DX
	MOVL    (SI), AX
	ANDL    $0xffffff, AX
	ORQ     AX, DX
	LEAQ    3(SI), BX
	MOVL    $ZERO, AX
	MOVL    $USUAL, CX
	XORL    DI, DI
	CMPQ    DX, AX
	CMOVQEQ SI, BX   // which is only safe to read
	CMOVQEQ AX, CX
	CMOVQEQ DI, R13
	CMPQ    DX, CX
	JNE     done
	ANDQ    (BX), R13
	MOVQ    -8(R10), AX
	MOVQ    $0x808080808080ff00, DX
	ANDQ    AX, DX
	MOVQ    $(0x0080808080800000|const_sampleTimestamp<<8), CX
	CMPQ    DX, CX
	JNE     done
	MOVQ    $0x7f7f7f7f7f7f0000, DX
	PEXTQ   DX, AX, AX
	IMUL3Q  $Row__size, rowScan_count(R15), DX
	LEAQ    rowScan_rows(R15)(DX*1), DX
	MOVQ    AX, Row_T(DX)
	MOVQ    R13, Row_F(DX)
	MOVQ    DX, row-8(SP)
	SUBQ    rowScan_message(R15), R10
	MOVQ    R10, end-16(SP)

	MOVQ  rowScan_keys(R15), DI
	ADDQ  rowScan_keyBytes(R15), DI
	FETCH(DI)
	MOVQ  (rowScan_hidden+8)(R15), CX
	TESTQ CX, CX
	JNZ   hide

join:
	IMUL3Q $const_mostOrdered, R14, R10
	ADDQ   orders+8(FP), R10
	MOVQ   labelCache_pairs(R8), SI
	MOVQ   rowScan_leastOrder(R15), R11 // the order before
	XORL   R12, R12                     // marks
	XORL   R13, R13                     // ofSender
	XORL   CX, CX
	VPXORQ Y16, Y16, Y16                // the three hashes, and a word that is not used

label:
	MOVBQSX labelOrders_from(R10)(CX*1), AX
	ADDQ    CX, AX
	MOVWQZX labelCache_series(R8)(AX*2), DX
	IMUL3Q  $label__size, DX, BX
	ADDQ    R9, BX
	CMPQ    R11, label_order(BX)
	JAE     done
	MOVQ    label_order(BX), R11
	MOVQ    label_marks(BX), AX
	ORQ     AX, R12
	TESTL   $const_senderMarks, AX
	JNZ     sender

kept:
	KEEP(SI)

next:
	INCQ CX
	CMPQ CX, R14
	JLT  label

	MOVL R12, AX
	ANDL $const_rowMarks, AX
	CMPQ AX, rowScan_marks(R15)
	JNE  done
	CMPQ rowScan_dropped(R15), $0
	JEQ  alike
	CMPQ R13, rowScan_ofSender(R15)
	JNE  done

alike:
	MOVQ      row-8(SP), DX
	VMOVDQU64 Y16, Row_Hash(DX)
	MOVQ      R12, Row_marks(DX)
	SUBQ      rowScan_keys(R15), DI
	MOVQ      DI, Row_KeyEnd(DX)
	MOVQ      DI, rowScan_keyBytes(R15)
	INCQ      rowScan_count(R15)
	MOVQ      end-16(SP), SI
	MOVQ      SI, rowScan_at(R15)
	JMP       series

	LONG_PAIR

sender: // Only such a label is ever dropped.
	SHLQ  $16, R13
	ORQ   DX, R13
	TESTQ AX, rowScan_dropped(R15)
	JZ    kept
	JMP   next

hide:
	MOVQ rowScan_hidden(R15), SI
	XORL AX, AX

piece:
	VMOVDQU64 (SI)(AX*1), Z17
	VMOVDQU64 Z17, (DI)(AX*1)
	ADDQ      $64, AX
	CMPQ      AX, CX
	JLT       piece
	ADDQ      CX, DI
	JMP       join
